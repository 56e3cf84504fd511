# Bug: K45
# Bug: K45
"""A direct read succeeds although its buffer does not keep the bytes.

A `preadv` skips two blocks by naming one scratch buffer twice, and four threads discard what they
read in one buffer. The buffers come from `mmap.mmap(-1, n)`. Another file is open with `O_RDWR`.
`--control` uses a separate buffer for each block and thread.
"""

import mmap
import os

from harness.calls import Call, get_outcome
from harness.files import generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, THREAD_COUNT, READ_COUNT = 1 << 20, 4, 100


def check_cluster(cluster):
    mount = cluster.mounts[0]
    write_file(f"{mount}/source", generate_bytes(1, THREAD_COUNT * BLOCK_BYTES))
    os.open(f"{mount}/unrelated", os.O_RDWR | os.O_CREAT)
    source = os.open(f"{mount}/source", os.O_RDONLY | os.O_DIRECT)
    violations, errors = [], []
    scratch, record, other = (mmap.mmap(-1, mmap.PAGESIZE) for _ in range(3))
    buffers = [scratch, record, other if IS_CONTROL else scratch]
    if (outcome := get_outcome(os.preadv, source, buffers, 0)) != "ok":
        violations.append(f"preadv with a repeated buffer gave {outcome}")
    shared_buffer = mmap.mmap(-1, BLOCK_BYTES)

    def read_block(index):
        buffer = mmap.mmap(-1, BLOCK_BYTES) if IS_CONTROL else shared_buffer
        for _ in range(READ_COUNT):
            outcome = get_outcome(os.preadv, source, [buffer], index * BLOCK_BYTES)
            errors.extend([outcome] * (outcome != "ok"))

    for call in [Call(read_block, index) for index in range(THREAD_COUNT)]:
        call.wait_for_outcome(60)
    if errors:
        violations.append(f"{len(errors)} concurrent reads into one buffer gave {set(errors)}")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

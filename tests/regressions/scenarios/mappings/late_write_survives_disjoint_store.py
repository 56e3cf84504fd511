# Bug: K39
"""A delayed write is dropped because another mount has stored to other bytes of its page.

The control changes those other bytes with `pwrite`.
"""

import mmap
import os
import signal
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SLICE_BYTES, PAUSE_SECONDS = 10_000, 7


def test_disjoint_slices(cluster):
    paths = [f"{mount}/array" for mount in cluster.mounts]
    write_file(paths[1], bytes(2 * SLICE_BYTES))
    writer, mapper = os.open(paths[0], os.O_WRONLY), os.open(paths[1], os.O_RDWR)
    mapping = mmap.mmap(mapper, 2 * SLICE_BYTES)
    os.pwrite(writer, b"A" * SLICE_BYTES, 0)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(0.5)
    if IS_CONTROL:
        os.pwrite(mapper, b"B" * SLICE_BYTES, SLICE_BYTES)
    else:
        mapping[SLICE_BYTES:] = b"B" * SLICE_BYTES
    os.fsync(mapper)
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal("mount-0", signal.SIGCONT)
    outcome, content = get_outcome(os.fsync, writer), read_file(paths[1])
    if outcome != "ok" or content != b"A" * SLICE_BYTES + b"B" * SLICE_BYTES:
        return f"fsync returned {outcome}; {content.count(b'A')} of {SLICE_BYTES} bytes remain"


run_scenario(test_disjoint_slices, nodes=5)

# Expected violation: ^write \d+ of \d+ into the reserved range: ENOSPC
# Bug: K660
"""After `posix_fallocate`, no write into that range fails for lack of space. Here each write adds
an extent, and those exhaust the shard's memory.

`--control` writes the records back to back, so that their extents merge.
"""

import os

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario

RECORD_COUNT, RECORD_BYTES, BATCH_RECORD_COUNT = 60_000, 8, 500
STRIDE_BYTES = RECORD_BYTES * (1 if IS_CONTROL else 2)


def check_writes(cluster):
    descriptor = os.open(f"{cluster.mounts[0]}/table", os.O_CREAT | os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, RECORD_COUNT * STRIDE_BYTES)
    for index in range(RECORD_COUNT):
        outcome = get_outcome(os.pwrite, descriptor, b"x" * RECORD_BYTES, index * STRIDE_BYTES)
        if outcome != "ok":
            return f"write {index} of {RECORD_COUNT} into the reserved range: {outcome}"
        if index % BATCH_RECORD_COUNT == 0:
            os.fsync(descriptor)
    return None


run_scenario(
    check_writes, nodes=5, shards=1, mounts=1, drives_per_node=1, settings={"shard_memory": "1MiB"}
)

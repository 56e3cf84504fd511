# Bug: K339
"""A `pwrite` during the write-back of its page must not count as a conflicting store.

Mount 1 writes the first half of a page and calls `fsync`. Mount 0 then stores to the second half,
starts a write-back, and overwrites the first half. The control lets that write-back finish first.
"""

import collections
import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

HALF_BYTES, ROUND_COUNT = 2048, 100


def run_round(path: str, remote_path: str) -> tuple[str, bytes]:
    """Return the outcome of `fsync`, and the first byte of each half."""
    write_file(path, b"." * 4 * HALF_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        # The race needs an earlier write to any page.
        os.pwrite(descriptor, b"o", 3 * HALF_BYTES)
        assert mapping[:1] == b"."
        os.fsync(descriptor)
        write_file(remote_path, b"r" * HALF_BYTES, flags=0)
        mapping[HALF_BYTES : 2 * HALF_BYTES] = b"s" * HALF_BYTES
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        if IS_CONTROL:
            time.sleep(0.1)
        os.pwrite(descriptor, b"w" * HALF_BYTES, 0)
        outcome = get_outcome(os.fsync, descriptor)
    get_outcome(os.close, descriptor)
    return outcome, read_file(remote_path)[: 2 * HALF_BYTES : HALF_BYTES]


def check_writes(cluster):
    counts = collections.Counter(
        run_round(*(f"{mount}/{index}" for mount in cluster.mounts)) for index in range(ROUND_COUNT)
    )
    del counts["ok", b"ws"]
    return [f"{count} of {ROUND_COUNT} rounds gave {result}" for result, count in counts.items()]


run_scenario(check_writes, nodes=5)

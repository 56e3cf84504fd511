# Bug: K283
"""A mount has a buffered write, and a second mount overwrites 9,000 separate bytes of its range.
The remainder of that write then exceeds the extent limit of a commit, and is dropped with EIO.

With --control, the second mount overwrites 4,000 bytes.
"""

import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, RANGE_COUNT = 20_000, 4000 if IS_CONTROL else 9000


def check_cluster(cluster):
    path, other_path = (f"{mount}/shared" for mount in cluster.mounts)
    write_file(path, b"o" * SIZE_BYTES)
    descriptor, other_descriptor = (os.open(name, os.O_WRONLY) for name in (path, other_path))
    os.write(descriptor, b"a" * SIZE_BYTES)
    for offset in range(0, 2 * RANGE_COUNT, 2):
        os.pwrite(other_descriptor, b"b", offset)
    os.close(other_descriptor)
    outcome, actual = get_outcome(os.fsync, descriptor), read_file(other_path)
    if outcome != "ok" or actual != (b"ba" * RANGE_COUNT).ljust(SIZE_BYTES, b"a"):
        return f"fsync returned {outcome}, and {actual.count(b'o')} old bytes remain"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

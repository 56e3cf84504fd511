# Bug: K715
"""An append beyond 1 PiB must fail in `write`, and must not drop an earlier append that fits.

The control omits the append that exceeds the limit.
"""

import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

INITIAL_SIZE_BYTES, RECORD = (1 << 50) - 10, b"12345"


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"")
    os.truncate(path, INITIAL_SIZE_BYTES)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    assert os.write(descriptor, RECORD) == len(RECORD)
    write_outcome = None if IS_CONTROL else get_outcome(os.write, descriptor, b"x" * 10)
    sync_outcome = get_outcome(os.fsync, descriptor)
    actual = os.pread(os.open(other_path, os.O_RDONLY), len(RECORD), INITIAL_SIZE_BYTES)
    if (sync_outcome, actual) != ("ok", RECORD):
        return (
            f"the append beyond the limit gave {write_outcome}, fsync gave {sync_outcome}, and the "
            f"earlier append reads as {actual}, expected ok and {RECORD}"
        )
    return None


run_scenario(check_cluster, nodes=5)

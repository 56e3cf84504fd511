# Bug: K715
"""An append beyond 1 PiB fails in `write` also after an earlier append has been synced.

One mount appends and syncs, appends a record that fits, and then one that does not. The record
that fits must survive. The control omits the first `fsync`.
"""

import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

MAX_SIZE_BYTES = 1 << 50


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"")
    os.truncate(path, MAX_SIZE_BYTES - 30)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"a" * 20)
    if not IS_CONTROL:
        os.fsync(descriptor)
    os.write(descriptor, b"b" * 5)
    outcomes = [get_outcome(os.write, descriptor, b"c" * 10), get_outcome(os.fsync, descriptor)]
    actual = os.pread(os.open(other_path, os.O_RDONLY), 10, MAX_SIZE_BYTES - 10)
    if (outcomes, actual) != (["EFBIG", "ok"], b"b" * 5):
        return f"write and fsync gave {outcomes}, and the append that fits reads as {actual}"
    return None


run_scenario(check_cluster, nodes=5)

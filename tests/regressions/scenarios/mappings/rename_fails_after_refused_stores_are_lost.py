# Bug: K765
"""`rename` must not publish a file whose refused stores have ended with the mount's worker.

A quota refuses the write-back. In the control, it has space for the store.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"record"


def check_cluster(cluster) -> str | None:
    directory, other_directory = (f"{mount}/limited" for mount in cluster.mounts)
    os.mkdir(directory)
    write_file(f"{directory}/filler", bytes(MIB))
    write_file(f"{directory}/temporary", b"")
    os.truncate(f"{directory}/temporary", mmap.PAGESIZE)
    limit_bytes = 64 * MIB if IS_CONTROL else MIB
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", limit_bytes)
    time.sleep(1)
    mapping = mmap.mmap(os.open(f"{directory}/temporary", os.O_RDWR), 0)
    mapping[: len(RECORD)] = RECORD
    assert get_outcome(mapping.flush) == ("ok" if IS_CONTROL else "EDQUOT")
    cluster.kill_worker(0)

    if get_outcome(os.rename, f"{directory}/temporary", f"{directory}/final") != "ok":
        return None
    if (actual := read_file(f"{other_directory}/final")[: len(RECORD)]) != RECORD:
        return f"rename has published a file that starts with {actual}, expected {RECORD} or EIO"
    return None


run_scenario(check_cluster, nodes=5)

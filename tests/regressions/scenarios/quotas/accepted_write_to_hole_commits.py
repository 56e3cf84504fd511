# Bug: K204
"""A lock holder extends its file with `ftruncate`, overwrites a page and fills the hole. Another
mount then fills the quota. The overwrite commits alone, although each `write` has succeeded.

With --control, the writes extend the file.
"""

import fcntl
import os

from harness.calls import get_outcome
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB)
    write_file(f"{directory}/database", b"A" * 4 * KIB)
    fcntl.flock(database := os.open(f"{directory}/database", os.O_RDWR), fcntl.LOCK_EX)
    if not IS_CONTROL:
        os.ftruncate(database, 68 * KIB)
    os.write(database, b"B" * 4 * KIB)
    os.fsync(database)
    os.write(database, b"B" * 64 * KIB)
    get_outcome(write_file, f"{other_directory}/filler", bytes(MIB - 32 * KIB))
    if (outcome := get_outcome(os.close, database)) != "ok":
        return f"each write succeeded, but close returned {outcome}"


run_scenario(check_cluster, nodes=5)

# Bug: K198
"""A lock holder overwrites a file and writes to a log. A lowered quota then refuses that buffered
write. The overwrite that restores the file needs no quota, and must not fail for the log.

With --control, the log fits into the quota.
"""

import fcntl
import os
import time

from harness.calls import get_outcome
from harness.files import KIB, MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OLD_CONTENT = b"A" * 128 * KIB


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    write_file(f"{directory}/database", OLD_CONTENT)
    cluster.check_admin("quota set --path", directory, "--bytes", "4GiB")
    fcntl.flock(database := os.open(f"{directory}/database", os.O_RDWR), fcntl.LOCK_EX)
    os.pwrite(database, b"B" * 4 * KIB, 0)
    os.write(log := os.open(f"{directory}/log", os.O_CREAT | os.O_WRONLY), OLD_CONTENT)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB if IS_CONTROL else 150 * KIB)
    time.sleep(3)
    outcome = get_outcome(os.pwrite, database, OLD_CONTENT[: 8 * KIB], 0)
    get_outcome(os.close, log)
    get_outcome(os.close, database)
    if read_file(f"{other_directory}/database") != OLD_CONTENT:
        return f"the rollback returned {outcome}, and the file keeps the overwrite"


run_scenario(check_cluster, nodes=5)

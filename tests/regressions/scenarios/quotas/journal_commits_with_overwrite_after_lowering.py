# Bug: K140
"""A quota is lowered after a lock holder has written its journal. The mount knows the new limit at
the overwrite, but commits it without the journal, which `close` drops.

With --control, the journal fits into the quota.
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
    # The database's quota credit expires.
    time.sleep(1.5)
    os.write(journal := os.open(f"{directory}/journal", os.O_CREAT | os.O_WRONLY), OLD_CONTENT)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB if IS_CONTROL else 150 * KIB)
    outcome = get_outcome(os.pwrite, database, b"B" * 4 * KIB, 0)
    get_outcome(os.close, journal)
    get_outcome(os.close, database)
    journal_bytes = os.path.getsize(f"{other_directory}/journal")
    if read_file(f"{other_directory}/database") != OLD_CONTENT and journal_bytes < len(OLD_CONTENT):
        return f"the overwrite returned {outcome} and committed, with journal_bytes={journal_bytes}"


run_scenario(check_cluster, nodes=5)

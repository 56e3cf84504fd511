# Bug: K202
"""An overwrite under a lock succeeds although the quota has refused the append to its journal.

The mount drops a refused append at once. In the control, the journal has no `O_APPEND`.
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
    cluster.check_admin("quota set --path", directory, "--bytes", MIB)
    time.sleep(1.5)
    database = os.open(f"{directory}/database", os.O_RDWR)
    fcntl.flock(database, fcntl.LOCK_EX)
    flags = os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND)
    journal = os.open(f"{directory}/journal", flags)
    os.write(journal, OLD_CONTENT)
    get_outcome(write_file, f"{other_directory}/filler", bytes(850 * KIB))
    outcome = get_outcome(os.pwrite, database, b"B" * 4 * KIB, 0)
    get_outcome(os.close, journal)
    get_outcome(os.close, database)
    journal_bytes = os.path.getsize(f"{other_directory}/journal")
    if read_file(f"{other_directory}/database") != OLD_CONTENT and journal_bytes < len(OLD_CONTENT):
        return f"the overwrite returned {outcome} and committed, with journal_bytes={journal_bytes}"


run_scenario(check_cluster, nodes=5)

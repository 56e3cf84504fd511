# Bug: K148
"""After a partition, a process that held no exclusive lock and its children can change no file.

It has an idle SQLite connection in WAL mode, which holds only shared locks. The control uses a
rollback journal, whose idle connection holds none.
"""

import sqlite3
import time

from harness.calls import get_outcome
from harness.commands import run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount = cluster.mounts[0]
    connection = sqlite3.connect(f"{mount}/metrics.db")
    mode = "delete" if IS_CONTROL else "wal"
    connection.executescript(f"PRAGMA journal_mode={mode}; CREATE TABLE metrics(loss)")
    cluster.network.isolate_mount("mount-0")
    time.sleep(35)
    cluster.network.remove_partitions()
    time.sleep(10)
    outcome = get_outcome(write_file, f"{mount}/checkpoint", b"weights")
    exit_status, output = run_command("mkdir", f"{mount}/step-2")
    if outcome != "ok" or exit_status:
        return f"writing a new file returned {outcome}, and a child printed {output!r}"


run_scenario(check_cluster, nodes=5, mounts=1, has_network_faults=True)

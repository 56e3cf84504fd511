# Bug: K820
"""SQLite in WAL mode works on one mount, whatever happens to other locked files in its directory.

Another process holds a `flock` lock through a read-only descriptor, as `flock FILE COMMAND` does.
The mount is stopped until its session has expired, and the file is deleted meanwhile. A later
connection to a database in that directory must succeed. The control takes no lock.
"""

import contextlib
import os
import signal
import sqlite3
import subprocess
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def insert_row(path: str) -> str:
    try:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.executescript(
                "PRAGMA journal_mode=WAL; CREATE TABLE IF NOT EXISTS items(value);"
                "INSERT INTO items VALUES (0)"
            )
    except sqlite3.Error as error:
        return f"{error} ({error.sqlite_errorname})"
    return "ok"


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    assert insert_row(f"{mount}/data.db") == "ok"
    write_file(f"{mount}/job.lock", b"")
    prefix = [] if IS_CONTROL else ["flock", "--shared", f"{mount}/job.lock"]
    command = [*prefix, "sh", "-c", "echo; exec sleep 300"]
    subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline()
    os.unlink(f"{other_mount}/job.lock")
    print("after the unlink:", insert_row(f"{mount}/data.db"))
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(45)
    cluster.send_signal("mount-0", signal.SIGCONT)
    time.sleep(3)
    outcomes = [insert_row(f"{mount}/data.db") for _ in range(2)]
    return None if outcomes == ["ok"] * 2 else f"new connections gave {outcomes}"


run_scenario(check_cluster, nodes=5, drive_model="none")

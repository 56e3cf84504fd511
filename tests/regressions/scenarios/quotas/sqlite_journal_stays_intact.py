# Bug: K140
"""A quota drops the accepted writes to SQLite's rollback journal, and the database is corrupted.

It uses `synchronous=OFF`, and no process or host fails. The control uses `synchronous=FULL`.
"""

import contextlib
import os
import sqlite3
import time

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", MIB)
    connection = sqlite3.connect(f"{directory}/runs.db", isolation_level=None)
    connection.executescript(
        "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=TRUNCATE;"
        "CREATE TABLE runs(data); INSERT INTO runs VALUES (1);"
        f"PRAGMA synchronous={'FULL' if IS_CONTROL else 'OFF'};"
    )
    time.sleep(3)
    write_file(
        f"{other_directory}/filler",
        bytes(MIB - os.stat(f"{directory}/runs.db").st_size),
    )
    with contextlib.suppress(sqlite3.OperationalError):
        connection.executescript("BEGIN; INSERT INTO runs VALUES (randomblob(9000))")
        time.sleep(4)
        connection.execute("COMMIT")
    connection.close()
    os.unlink(f"{directory}/filler")
    time.sleep(2)
    try:
        sqlite3.connect(f"{other_directory}/runs.db").execute("SELECT * FROM runs").fetchall()
    except sqlite3.DatabaseError as error:
        return f"the table with the fsynced row is unreadable: {error}"


run_scenario(check_cluster, nodes=5)

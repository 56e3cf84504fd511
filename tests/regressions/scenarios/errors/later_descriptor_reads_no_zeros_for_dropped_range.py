# Bug: K139
"""A later descriptor reads zeros for dropped writes, so SQLite's checkpoint erases fsynced rows.

The database is in WAL mode with `synchronous=NORMAL`, in which even a power cut corrupts nothing.
Another file fills the quota for some seconds. In the control, that file leaves space.
"""

import contextlib
import os
import sqlite3
import time

from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def open_database(directory):
    connection = sqlite3.connect(f"{directory}/runs.db", isolation_level=None)
    connection.execute("PRAGMA synchronous=NORMAL")
    return connection


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", MIB)
    first = open_database(directory)
    first.executescript(
        "PRAGMA journal_mode=WAL; CREATE TABLE runs(id); CREATE TABLE events(id);"
        "INSERT INTO runs VALUES (1); PRAGMA wal_checkpoint(TRUNCATE);"
        "INSERT INTO events VALUES (0)"
    )
    time.sleep(3)
    with contextlib.suppress(OSError):
        write_file(f"{directory}/filler", bytes(900 * KIB))
        while not IS_CONTROL:
            write_file(f"{directory}/filler", bytes(2 * KIB), os.O_APPEND)
    with contextlib.suppress(sqlite3.OperationalError):
        first.execute("INSERT INTO runs VALUES (2)")
    time.sleep(5)
    os.unlink(f"{directory}/filler")
    time.sleep(2)
    with contextlib.suppress(sqlite3.OperationalError):
        with contextlib.closing(open_database(directory)) as second:
            second.executescript("INSERT INTO events VALUES (1); PRAGMA wal_checkpoint")
        print("no call of the second connection failed")
    first.close()
    try:
        rows = open_database(other_directory).execute("SELECT id FROM runs").fetchall()
    except sqlite3.DatabaseError as error:
        return f"the table with the fsynced row is unreadable: {error}"
    return None if (1,) in rows else f"the fsynced row is missing from {rows}"


run_scenario(check_cluster, nodes=5)

"""SQLite's WAL checkpoint with `synchronous=OFF` corrupts a database at a quota of 1 MiB.

The checkpoint has another lock than the transaction, so its overwrites do not wait for the refused
log. Its extension fails in time, and `close` drops the log. In the control, the log is fsynced.
"""

import contextlib
import os
import sqlite3
import time

from harness.calls import get_outcome
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 100


def insert_rows(connection, version):
    connection.executemany("INSERT INTO items VALUES (?, ?)", [(version, b"x" * 900)] * ROW_COUNT)


def create_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA journal_mode=WAL")
        connection.execute("CREATE TABLE items(version, padding)")
        insert_rows(connection, 2)
        connection.commit()


def fill_quota(directory):
    for size_bytes in (128 * KIB, 16 * KIB, KIB):
        for index in range(100):
            path = f"{directory}/filler-{size_bytes}-{index}"
            if get_outcome(write_file, path, bytes(size_bytes)) != "ok":
                break


def exceed_quota(path, other_directory):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA synchronous={'FULL' if IS_CONTROL else 'OFF'}")
        connection.execute("PRAGMA cache_size=5")
        connection.execute("UPDATE items SET version = 3")
        fill_quota(other_directory)
        with contextlib.suppress(sqlite3.OperationalError):
            insert_rows(connection, 3)
            connection.commit()
            return {3: 2 * ROW_COUNT}
    return {2: ROW_COUNT}


def count_versions(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            return dict(connection.execute("SELECT version, count(*) FROM items GROUP BY 1"))
        except sqlite3.DatabaseError as error:
            return repr(error)


def check_cluster(cluster):
    problems = []
    for index in range(3):
        os.mkdir(directory := f"{cluster.mounts[0]}/team{index}")
        create_database(path := f"{directory}/database")
        cluster.check_admin("quota set --path", directory, "--bytes", MIB)
        time.sleep(1.5)
        expected = exceed_quota(path, f"{cluster.mounts[1]}/team{index}")
        cluster.check_admin("quota set --path", directory, "--bytes", "1GiB")
        time.sleep(1.5)
        if (actual := count_versions(path)) != expected:
            problems.append(f"round {index}: the row counts are {actual}, expected {expected}")
    return problems


run_scenario(check_cluster, nodes=5)

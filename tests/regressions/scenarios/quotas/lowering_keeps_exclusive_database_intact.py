# Bug: K140
"""SQLite with locking_mode=EXCLUSIVE and synchronous=OFF never unlocks or syncs. A large quota is
lowered after it has written, and the database keeps a part of a transaction.

With --control, the lower quota leaves space.
"""

import contextlib
import os
import sqlite3
import time

from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 100


def insert_rows(connection, version):
    connection.executemany("INSERT INTO items VALUES (?, zeroblob(900))", [(version,)] * ROW_COUNT)
    connection.commit()


def check_case(cluster, journal_mode):
    directory, other_directory = (f"{mount}/{journal_mode}" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", "4GiB")
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as connection:
        connection.execute("CREATE TABLE items(version, padding)")
        insert_rows(connection, 1)
        for pragma in "locking_mode=EXCLUSIVE", f"journal_mode={journal_mode}", "synchronous=OFF":
            connection.execute(f"PRAGMA {pragma}")
        connection.execute("UPDATE items SET version = 2")
        insert_rows(connection, 2)
        limit = "1GiB" if IS_CONTROL else "4KiB"
        cluster.check_admin("quota set --path", directory, "--bytes", limit)
        time.sleep(1.2)
    cluster.check_admin("quota set --path", directory, "--bytes", "4GiB")
    with contextlib.closing(sqlite3.connect(f"{other_directory}/database")) as connection:
        try:
            actual = dict(connection.execute("SELECT version, count(*) FROM items GROUP BY 1"))
        except sqlite3.DatabaseError as error:
            actual = repr(error)
    return [f"{journal_mode}: the row counts are {actual}"] * (actual != {2: 2 * ROW_COUNT})


def check_cluster(cluster):
    return [text for mode in ("DELETE", "TRUNCATE", "WAL") for text in check_case(cluster, mode)]


run_scenario(check_cluster, nodes=5)

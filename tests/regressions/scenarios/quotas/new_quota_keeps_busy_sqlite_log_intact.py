# Bug: K140
"""A directory gets its first quota while SQLite commits ten transactions per second to a
write-ahead log under an exclusive lock. Over 10 s later it reaches that quota, and loses committed
transactions.

With --control, the connection is idle for 4 s after the quota is set.
"""

import contextlib
import os
import sqlite3
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

DATABASE_COUNT = 2


def check_database(cluster, index):
    directory, other_directory = (f"{mount}/{index}" for mount in cluster.mounts)
    os.mkdir(directory)
    commit_count = 0
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as connection:
        for pragma in ("locking_mode=EXCLUSIVE", "journal_mode=WAL", "synchronous=NORMAL"):
            connection.execute(f"PRAGMA {pragma}")
        connection.execute("CREATE TABLE items(padding)")
        command = start_thread(cluster.check_admin, "quota set --path", directory, "--bytes 2MiB")
        time.sleep(4 if IS_CONTROL else 0)
        with contextlib.suppress(sqlite3.OperationalError):
            for _ in range(400):
                connection.execute("INSERT INTO items VALUES (?)", [b"x" * 10_000])
                connection.commit()
                commit_count += 1
                time.sleep(0.1)
    command.result()
    cluster.check_admin("quota set --path", directory, "--bytes 1GiB")
    time.sleep(2)
    with contextlib.closing(sqlite3.connect(f"{other_directory}/database")) as connection:
        (row_count,) = connection.execute("SELECT count(*) FROM items").fetchone()
    log(description := f"row_count={row_count} after commit_count={commit_count}")
    return [description] if row_count != commit_count else []


def check_cluster(cluster):
    return [item for index in range(DATABASE_COUNT) for item in check_database(cluster, index)]


run_scenario(check_cluster, nodes=5)

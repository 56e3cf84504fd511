# Bug: K140
"""A directory gets its first quota while SQLite has a database in WAL mode open. Later, that
connection alone exceeds it. No `write` commits before it returns, so transactions are lost.

With --control, the quota precedes the `open`.
"""

import contextlib
import os
import sqlite3
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def count_rows(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            return connection.execute("SELECT count(*) FROM items").fetchone()[0]
        except sqlite3.DatabaseError as error:
            return repr(error)


def check_case(cluster, locking_mode):
    directory, other_directory = (f"{mount}/{locking_mode}" for mount in cluster.mounts)

    def set_quota(limit):
        cluster.check_admin("quota set --path", directory, "--bytes", limit)
        time.sleep(3)

    os.mkdir(directory)
    if IS_CONTROL:
        set_quota(MIB)
    commit_count = 0
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as connection:
        connection.execute(f"PRAGMA locking_mode={locking_mode}")
        connection.execute("PRAGMA journal_mode=WAL")
        connection.execute("PRAGMA synchronous=NORMAL")
        connection.execute("CREATE TABLE items(padding)")
        set_quota(MIB)
        with contextlib.suppress(sqlite3.OperationalError):
            for _ in range(60):
                connection.execute("INSERT INTO items VALUES (?)", [b"x" * 20_000])
                connection.commit()
                commit_count += 1
    set_quota("1GiB")
    if (row_count := count_rows(f"{other_directory}/database")) != commit_count:
        return [f"{locking_mode}: row_count={row_count} after commit_count={commit_count}"]
    return []


def check_cluster(cluster):
    return check_case(cluster, "NORMAL") + check_case(cluster, "EXCLUSIVE")


run_scenario(check_cluster, nodes=5)

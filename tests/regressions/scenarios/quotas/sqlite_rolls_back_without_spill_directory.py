# Bug: K140
"""A failed SQLite transaction with `synchronous=OFF` stays in part at a quota of 1 MiB.

Another mount fills the quota while the journal is buffered. The database's extension fails in time,
but after an error in a cache spill, SQLite closes the journal and leaves the rollback to the next
reader. That `close` drops the journal, and the overwrites commit. The control has
`synchronous=FULL`.
"""

import contextlib
import os
import sqlite3
import time

from harness.calls import get_outcome
from harness.files import KIB, MIB, write_file
from harness.quota_databases import count_versions
from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 100


def create_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("CREATE TABLE items(version, padding)")
        connection.executemany("INSERT INTO items VALUES (1, ?)", [(b"x" * 900,)] * ROW_COUNT)
        connection.commit()


def fill_quota(directory):
    for size_bytes in (128 * KIB, 16 * KIB):
        for index in range(100):
            path = f"{directory}/filler-{size_bytes}-{index}"
            if get_outcome(write_file, path, bytes(size_bytes)) != "ok":
                break


def exceed_quota(path, other_directory):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA synchronous={'FULL' if IS_CONTROL else 'OFF'}")
        connection.execute("PRAGMA cache_size=5")
        connection.execute("UPDATE items SET version = 2")
        fill_quota(other_directory)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.executemany("INSERT INTO items VALUES (2, ?)", [(b"x" * 900,)] * 2000)
            connection.commit()
            raise AssertionError("the transaction did not reach the quota")


def check_cluster(cluster):
    problems = []
    for index in range(3):
        os.mkdir(directory := f"{cluster.mounts[0]}/team{index}")
        create_database(path := f"{directory}/database")
        cluster.check_admin("quota set --path", directory, "--bytes", MIB)
        time.sleep(1.5)
        exceed_quota(path, f"{cluster.mounts[1]}/team{index}")
        cluster.check_admin("quota set --path", directory, "--bytes", "1GiB")
        time.sleep(1.5)
        actual = count_versions(f"{cluster.mounts[1]}/team{index}/database")
        if actual != {1: ROW_COUNT}:
            problems.append(f"round {index}: the row counts by version are {actual}")
    return problems


run_scenario(check_cluster, nodes=5)

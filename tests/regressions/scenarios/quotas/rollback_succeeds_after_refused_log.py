# Bug: K198
"""A refused write to a progress log makes SQLite's rollback fail, which corrupts the database.

The journal is in memory, and `synchronous` is FULL. The commit and its rollback only overwrite
pages, which needs no quota. In the control, the process writes no log.
"""

import contextlib
import os
import sqlite3
import time

from harness.calls import get_outcome
from harness.files import MIB
from harness.quota_databases import count_versions, fill_quota
from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 100


def create_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("CREATE TABLE items(version, padding)")
        connection.executemany("INSERT INTO items VALUES (2, ?)", [(b"x" * 900,)] * ROW_COUNT)
        connection.commit()


def update_rows(directory, other_directory):
    """Return the version that all rows must have afterwards."""
    log_descriptor = os.open(f"{directory}/progress.log", os.O_CREAT | os.O_WRONLY)
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as connection:
        connection.execute("PRAGMA journal_mode=MEMORY")
        connection.execute("PRAGMA cache_size=5")
        connection.execute("UPDATE items SET version = 3")
        if not IS_CONTROL:
            os.write(log_descriptor, b"updated a row\n" * ROW_COUNT)
        fill_quota(other_directory)
        try:
            connection.commit()
            return 3
        except sqlite3.OperationalError:
            return 2
        finally:
            get_outcome(os.close, log_descriptor)


def check_cluster(cluster):
    problems = []
    for index in range(3):
        os.mkdir(directory := f"{cluster.mounts[0]}/team{index}")
        create_database(f"{directory}/database")
        cluster.check_admin("quota set --path", directory, "--bytes", MIB)
        time.sleep(1.5)
        version = update_rows(directory, f"{cluster.mounts[1]}/team{index}")
        cluster.check_admin("quota set --path", directory, "--bytes", "1GiB")
        time.sleep(1.5)
        actual = count_versions(f"{cluster.mounts[1]}/team{index}/database")
        if actual != {version: ROW_COUNT}:
            problems.append(f"round {index}: the row counts by version are {actual}")
    return problems


run_scenario(check_cluster, nodes=5)

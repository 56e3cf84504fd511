# Bug: K204
"""SQLite with `mmap_size` and `synchronous=OFF` corrupts a database at a quota of 1 MiB.

It extends the file with `ftruncate` first. A file with a hole has no overwrites for the mount, so
no write commits before it returns. The control has `mmap_size=0`.
"""

import contextlib
import sqlite3

from harness.files import MIB
from harness.quota_databases import ROW_COUNT, check_transactions, fill_quota, insert_rows
from harness.scenario import IS_CONTROL, run_scenario


def exceed_quota(path, other_directory):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA synchronous=OFF")
        connection.execute("PRAGMA journal_mode=PERSIST")
        connection.execute(f"PRAGMA mmap_size={0 if IS_CONTROL else 16 * MIB}")
        connection.execute("UPDATE items SET version = 3")
        insert_rows(connection, 3)
        connection.commit()
        insert_rows(connection, 3)
        fill_quota(other_directory)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.commit()
            return [{3: 3 * ROW_COUNT}]
    return [{3: 2 * ROW_COUNT}, {3: 3 * ROW_COUNT}]


def check_cluster(cluster):
    return check_transactions(cluster, exceed_quota, journal_mode="DELETE", reader_index=1)


run_scenario(check_cluster, nodes=5)

# Bug: K199
"""SQLite in WAL mode with `synchronous=NORMAL` loses a committed transaction at a quota of 1 MiB.

The log is accepted on an old credit and refused. `close` drops it, and SQLite reports no error. The
control has `synchronous=FULL`.
"""

import contextlib
import sqlite3

from harness.quota_databases import ROW_COUNT, check_transactions, fill_quota, insert_rows
from harness.scenario import IS_CONTROL, run_scenario


def exceed_quota(path, other_directory):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA synchronous={'FULL' if IS_CONTROL else 'NORMAL'}")
        connection.execute("UPDATE items SET version = 3")
        connection.commit()
        insert_rows(connection, 3)
        fill_quota(other_directory)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.commit()
            return [{3: 2 * ROW_COUNT}]
    return [{3: ROW_COUNT}, {3: 2 * ROW_COUNT}]


def check_cluster(cluster):
    return check_transactions(cluster, exceed_quota, journal_mode="WAL", reader_index=0)


run_scenario(check_cluster, nodes=5)

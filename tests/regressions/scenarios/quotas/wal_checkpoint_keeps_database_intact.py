# Bug: K199
"""SQLite's WAL checkpoint with `synchronous=OFF` corrupts a database at a quota of 1 MiB.

The checkpoint has another lock than the transaction, so its overwrites do not wait for the refused
log. Its extension fails in time, and `close` drops the log. In the control, the log is fsynced.
"""

import contextlib
import sqlite3

from harness.quota_databases import ROW_COUNT, check_transactions, fill_quota, insert_rows
from harness.scenario import IS_CONTROL, run_scenario


def exceed_quota(path, other_directory):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA synchronous={'FULL' if IS_CONTROL else 'OFF'}")
        connection.execute("PRAGMA cache_size=5")
        connection.execute("UPDATE items SET version = 3")
        fill_quota(other_directory)
        with contextlib.suppress(sqlite3.OperationalError):
            insert_rows(connection, 3)
            connection.commit()
            return [{3: 2 * ROW_COUNT}]
    return [{2: ROW_COUNT}]


def check_cluster(cluster):
    return check_transactions(cluster, exceed_quota, journal_mode="WAL", reader_index=0)


run_scenario(check_cluster, nodes=5)

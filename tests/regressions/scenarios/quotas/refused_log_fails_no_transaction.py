# Bug: K206
"""A process writes to a progress log during a SQLite transaction, and the log's quota refuses that.
The database has no quota. `COMMIT` fails with SQLITE_IOERR_UNLOCK, although it has taken effect.

With --control, the write fits into the quota.
"""

import contextlib
import os
import sqlite3

from harness.files import KIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory, other_directory = cluster.mounts
    os.mkdir(log_directory := f"{directory}/logs")
    cluster.check_admin("quota set --path", log_directory, "--bytes", "4GiB")
    log = os.open(f"{log_directory}/log", os.O_CREAT | os.O_WRONLY)
    with contextlib.closing(sqlite3.connect(f"{directory}/database")) as connection:
        connection.execute("CREATE TABLE items(value)")
        connection.execute("INSERT INTO items VALUES (1)")
        os.write(log, bytes(8 * KIB))
        limit = "1MiB" if IS_CONTROL else KIB
        cluster.check_admin("quota set --path", log_directory, "--bytes", limit)
        try:
            connection.commit()
            outcome, expected = "ok", 1
        except sqlite3.OperationalError as error:
            connection.rollback()
            outcome, expected = error.sqlite_errorname, 0
    with contextlib.closing(sqlite3.connect(f"{other_directory}/database")) as connection:
        (row_count,) = connection.execute("SELECT count(*) FROM items").fetchone()
    if row_count != expected:
        return f"COMMIT returned {outcome}, and row_count={row_count}"


run_scenario(check_cluster, nodes=5)

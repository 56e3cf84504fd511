# Bug: K61
"""A user removes checkpoints from a directory that also has a SQLite database. The operator
restores the directory.

With --control, the operator restores each checkpoint by its name.
"""

import contextlib
import os
import sqlite3
import time

from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TRANSACTION_COUNT = 10


def check_restore(cluster):
    directory = f"{cluster.mounts[0]}/run"
    checkpoint_paths = [f"{directory}/step-{index}.pt" for index in range(TRANSACTION_COUNT)]
    os.mkdir(directory)
    with contextlib.closing(
        sqlite3.connect(f"{directory}/trials.db", isolation_level=None)
    ) as connection:
        connection.execute("create table trials(path)")
        for path in checkpoint_paths:
            write_file(path, b"weights")
            connection.execute("insert into trials values(?)", (path,))
    for path in checkpoint_paths:
        os.unlink(path)
    time.sleep(2)
    for path in checkpoint_paths if IS_CONTROL else [directory]:
        code, output = cluster.run_admin("trash", "restore", path)
    log(f"trash restore exited with {code}: {output}", sorted(os.listdir(directory))[-3:])
    assert all(os.path.exists(path) or path in output for path in checkpoint_paths)
    with contextlib.closing(sqlite3.connect(f"{cluster.mounts[1]}/run/trials.db")) as connection:
        row_count = connection.execute("select count(*) from trials").fetchone()[0]
    if row_count != TRANSACTION_COUNT:
        return (
            f"a database that was never removed has {row_count} of {TRANSACTION_COUNT} committed"
            " rows after the restore"
        )


run_scenario(check_restore)

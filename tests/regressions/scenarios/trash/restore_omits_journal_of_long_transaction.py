# Bug: K153
"""`trash restore` of a removed tree revives the journal of a committed SQLite transaction that
lasted over 60 s with synchronous=OFF, and exits with 0. The next reader rolls the commit back.

--control commits after 5 s.
"""

import contextlib
import os
import shutil
import sqlite3
import time

from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 5 if IS_CONTROL else 70


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/index")
    path = f"{directory}/samples.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("PRAGMA synchronous=OFF; CREATE TABLE samples(value)")
        for _ in range(ROW_COUNT):
            database.execute("INSERT INTO samples VALUES (randomblob(100000))")
            time.sleep(1)
        database.commit()
    time.sleep(2)
    shutil.rmtree(directory)
    exit_status, _ = cluster.log_admin(f"trash restore {directory}")
    names = os.listdir(directory)
    with contextlib.closing(sqlite3.connect(path)) as database:
        (row_count,) = database.execute("SELECT count(*) FROM samples").fetchone()
    if row_count != ROW_COUNT:
        return f"restored {names} with exit status {exit_status}; {row_count} of {ROW_COUNT} rows"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

# Possible violation: ^a query of a local database took
# Bug: K888
"""A thread that waits for another mount's WAL connection does not delay other threads.

In the control, both connections are on one mount.
"""

import contextlib
import sqlite3
import subprocess
import sys
import time

from harness.calls import start_thread
from harness.scenario import IS_CONTROL, run_scenario

DURATION_SECONDS, MAX_DELAY_SECONDS = 3, 0.25
CONNECTION_PROGRAM = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript("pragma journal_mode=wal; create table numbers (number)")
print(flush=True)
sys.stdin.read()
"""


def query_database(path: str) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("select * from sqlite_master").fetchall()


def check_cluster(cluster) -> str | None:
    command = [sys.executable, "-c", CONNECTION_PROGRAM, f"{cluster.mounts[0]}/wal.db"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    query = start_thread(query_database, f"{cluster.mounts[0 if IS_CONTROL else 1]}/wal.db")
    durations, deadline = [], time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        query_database(f"{cluster.scratch_directory}/local.db")
        durations.append(time.monotonic() - start_time)
    process.communicate()
    query.result(60)
    if max(durations) > MAX_DELAY_SECONDS:
        return f"a query of a local database took {max(durations):.2f} s"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

# Bug: K820
"""A WAL reader that cannot write the index returns no outdated rows on a second mount.

The reader is another user with read permission only. Its first query runs while no process is
connected, so SQLite uses a private index. After a writer has connected on the other mount, SQLite
locks byte 123 of the index before byte 128. The mount must refuse that lock as it does a first one.
The control runs both processes on one mount.
"""

import multiprocessing
import os
import sqlite3
import time

from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user, wait_for_success

READER_UID, UPDATE_COUNT = 1234, 5


def create_database(path: str) -> None:
    """Exit without a close, which leaves the files `-wal` and `-shm` as a killed job does."""
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(
        "PRAGMA journal_mode=WAL; CREATE TABLE items(version); INSERT INTO items VALUES (0)"
    )
    os._exit(0)


def read_version(connection: sqlite3.Connection) -> int | str:
    try:
        return connection.execute("SELECT version FROM items").fetchall()[0][0]
    except sqlite3.OperationalError as error:
        return str(error)


def run_reader(path: str, pipe) -> None:
    holder, reader = (sqlite3.connect(path, isolation_level=None) for _ in range(2))
    while (command := pipe.recv()) != "exit":
        if command == "begin":
            holder.execute("BEGIN")
        pipe.send(read_version(holder if command == "begin" else reader))


def check_cluster(cluster) -> list[str]:
    path, reader_path = (f"{cluster.mounts[index]}/data.db" for index in (0, not IS_CONTROL))
    wait_for_success(start_as_user(0, lambda: create_database(path)))
    pipe, reader_pipe = multiprocessing.Pipe()
    start_as_user(READER_UID, lambda: run_reader(reader_path, reader_pipe))

    def run_query(command: str) -> int | str:
        pipe.send(command)
        print(command, result := pipe.recv())
        return result

    assert run_query("read") == 0
    writer = sqlite3.connect(path, isolation_level=None)
    assert read_version(writer) == 0
    if isinstance(run_query("read"), str):
        return []
    run_query("begin")
    problems = []
    for expected in range(1, UPDATE_COUNT + 1):
        writer.execute("UPDATE items SET version = ?", (expected,))
        time.sleep(0.2)
        if isinstance(actual := run_query("read"), int) and actual < expected:
            problems.append(f"read version {actual} after the commit of {expected}")
    return problems


run_scenario(check_cluster, nodes=5, drive_model="none")

# Bug: K820
"""SQLite in WAL mode returns no outdated rows beside a writer on another mount.

A process on the second mount keeps one transaction open, so that its other connection reads the
index without a lock request. It must wait until the writer has closed, and then see the last
update, also with a read-only descriptor. The control runs both processes on one mount.
"""

import contextlib
import fcntl
import multiprocessing
import os
import sqlite3
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT, UPDATE_COUNT, CONNECTION_LOCK_OFFSET = 20, 5, 128


def create_database(path: str) -> None:
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE items(version, padding)")
        connection.executemany("INSERT INTO items VALUES (0, ?)", [(b"x" * 900,)] * ROW_COUNT)
    # A file with an old modification time is read through the page cache.
    os.utime(path, (1e9, 1e9))


def run_writer(path: str, is_connected, committed_version) -> None:
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("SELECT * FROM items").fetchall()
        is_connected.set()
        for version in range(1, UPDATE_COUNT + 1):
            time.sleep(0.1)
            connection.execute("UPDATE items SET version = ?", (version,))
            committed_version.value = version
        connection.executescript("PRAGMA busy_timeout=0; PRAGMA wal_checkpoint(TRUNCATE)")


def read_version(connection: sqlite3.Connection) -> int:
    """Repeat the query while SQLite reports that it has waited in vain for the other mount."""
    while True:
        try:
            return connection.execute("SELECT min(version) FROM items").fetchall()[0][0]
        except sqlite3.OperationalError as error:
            if "locking protocol" not in str(error):
                raise


def check_reader(cluster, mode: str) -> list[str]:
    path = f"{cluster.mounts[0]}/{mode}.db"
    uri = f"file:{cluster.mounts[0 if IS_CONTROL else 1]}/{mode}.db?mode={mode}"
    create_database(path)
    is_connected, committed_version = multiprocessing.Event(), multiprocessing.Value("i")
    arguments = (path, is_connected, committed_version)
    (writer := multiprocessing.Process(target=run_writer, args=arguments)).start()
    assert is_connected.wait(60)
    holder, reader = (sqlite3.connect(uri, uri=True, isolation_level=None) for _ in range(2))
    holder.execute("BEGIN")
    read_version(holder)
    problems, expected = set(), 0
    while expected < UPDATE_COUNT and not writer.exitcode:
        expected = committed_version.value
        if (actual := read_version(reader)) < expected:
            problems.add(f"mode={mode}: read version {actual} after the commit of {expected}")
        time.sleep(0.01)
    holder.close()
    reader.close()
    writer.join()
    assert writer.exitcode == 0
    return sorted(problems)


def check_late_connection(cluster) -> list[str]:
    """Make the calls of a read-only connection whose database changes while it waits."""
    path, reader_path = (f"{cluster.mounts[index]}/plain.db" for index in (0, not IS_CONTROL))
    write_file(path, b"old")
    os.utime(path, (1e9, 1e9))
    fcntl.lockf(database := os.open(reader_path, os.O_RDONLY), fcntl.LOCK_SH)
    os.pread(database, 3, 0)
    write_file(path, b"new", 0)
    index = os.open(f"{reader_path}-shm", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(index, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, CONNECTION_LOCK_OFFSET)
    actual = os.pread(database, 3, 0)
    return [f"the connected reader read {actual}, expected b'new'"] * (actual != b"new")


def check_cluster(cluster) -> list[str]:
    problems = check_reader(cluster, "rw") + check_reader(cluster, "ro")
    return problems + check_late_connection(cluster)


run_scenario(check_cluster, nodes=5, drive_model="none")

"""Runs SQLite transactions while another mount fills their quota of 1 MiB."""

import contextlib
import os
import sqlite3
import time
from collections.abc import Callable

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import KIB, MIB, write_file

ROW_COUNT = 100


def insert_rows(connection: sqlite3.Connection, version: int) -> None:
    connection.executemany("INSERT INTO items VALUES (?, ?)", [(version, b"x" * 900)] * ROW_COUNT)


def create_database(path: str, journal_mode: str) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA journal_mode={journal_mode}")
        connection.execute("CREATE TABLE items(version, padding)")
        insert_rows(connection, 2)
        connection.commit()


def fill_quota(directory: str) -> None:
    for size_bytes in (128 * KIB, 16 * KIB, KIB):
        for index in range(100):
            path = f"{directory}/filler-{size_bytes}-{index}"
            if get_outcome(write_file, path, bytes(size_bytes)) != "ok":
                break


def count_versions(path: str) -> dict[int, int] | str:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            return dict(connection.execute("SELECT version, count(*) FROM items GROUP BY 1"))
        except sqlite3.DatabaseError as error:
            return repr(error)


def check_transactions(
    cluster: Cluster,
    exceed_quota: Callable[[str, str], list[dict[int, int]]],
    journal_mode: str,
    reader_index: int,
) -> list[str]:
    """Return the problems of three databases, as the mount `reader_index` reads them.

    `exceed_quota` gets a database's path on mount 0 and its directory on mount 1. It returns the
    row counts by version that the database may have afterwards.
    """
    problems = []
    for index in range(3):
        os.mkdir(directory := f"{cluster.mounts[0]}/team{index}")
        create_database(path := f"{directory}/database", journal_mode)
        cluster.check_admin("quota set --path", directory, "--bytes", MIB)
        time.sleep(1.5)
        expected = exceed_quota(path, f"{cluster.mounts[1]}/team{index}")
        cluster.check_admin("quota set --path", directory, "--bytes", "1GiB")
        time.sleep(1.5)
        actual = count_versions(f"{cluster.mounts[reader_index]}/team{index}/database")
        if actual not in expected:
            problems.append(f"round {index}: the row counts are {actual}, expected {expected}")
    return problems

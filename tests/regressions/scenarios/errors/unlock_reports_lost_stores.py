# Bug: K38
"""On one mount and near a quota, stores to a mapping precede an unlock: first directly, then in
SQLite's WAL index.

With --control, the quotas have 64 MiB more.
"""

import contextlib
import fcntl
import mmap
import os
import sqlite3
import time

from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

INITIAL_ROW_COUNT, TRANSACTION_COUNT = 300, 100


def set_quota(cluster, directory, limit_bytes):
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", limit_bytes)
    time.sleep(1)


def check_unlock(cluster, extra_bytes):
    """Return whether a store either is committed by the unlock or makes it fail."""
    directory = f"{cluster.mounts[0]}/mapping"
    os.mkdir(directory)
    write_file(f"{directory}/other", bytes(MIB))
    write_file(f"{directory}/file", b"")
    os.truncate(f"{directory}/file", 4096)
    set_quota(cluster, directory, MIB + extra_bytes)
    is_acknowledged = False
    with (
        contextlib.suppress(OSError),
        open(f"{directory}/file", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        fcntl.flock(file, fcntl.LOCK_EX)
        mapping[:5] = b"hello"
        fcntl.flock(file, fcntl.LOCK_UN)
        is_acknowledged = True
    content = read_file(f"{cluster.mounts[1]}/mapping/file")[:5]
    log(f"unlock succeeded: {is_acknowledged}; content: {content}")
    return content == b"hello" or not is_acknowledged


def count_lost_transactions(cluster, free_bytes):
    directory = f"{cluster.mounts[0]}/database-{free_bytes}"
    os.mkdir(directory)
    path, committed_count = f"{directory}/metrics.db", 0
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(
            "pragma journal_mode=wal; create table t(k integer primary key, v); create index i on"
            " t(v)"
        )
        connection.executemany(
            "insert into t(v) values(?)", [(f"{index:0200}",) for index in range(INITIAL_ROW_COUNT)]
        )
        connection.commit()
    time.sleep(1)
    set_quota(cluster, directory, os.path.getsize(path) + free_bytes)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("pragma synchronous=full")
            while committed_count < TRANSACTION_COUNT:
                connection.execute(
                    "insert into t(v) values(?)", (f"{INITIAL_ROW_COUNT + committed_count:0200}",)
                )
                committed_count += 1
        set_quota(cluster, directory, "none")
    with contextlib.closing(sqlite3.connect(path)) as connection:
        row_count = connection.execute("select count(*) from t").fetchone()[0] - INITIAL_ROW_COUNT
    log(f"free_bytes={free_bytes}: {committed_count} transactions committed, {row_count} exist")
    return max(0, committed_count - row_count)


def check_stores(cluster):
    extra_bytes = 64 * MIB if IS_CONTROL else 0
    is_unlock_correct = check_unlock(cluster, extra_bytes)
    lost_count = sum(
        count_lost_transactions(cluster, free_bytes + extra_bytes)
        for free_bytes in range(14000, 24000, 3000)
    )
    if not (is_unlock_correct and lost_count == 0):
        return (
            f"a successful unlock lost its store: {not is_unlock_correct}; SQLite lost {lost_count}"
            " committed transactions"
        )


run_scenario(check_stores)

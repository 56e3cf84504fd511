# Bug: K38
"""Processes commit to LMDB and SQLite, and keep reopening them, while a quota repeatedly fills.

With --control, the quota never fills.
"""

import contextlib
import itertools
import multiprocessing
import os
import random
import sqlite3
import time

import lmdb

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

DURATION_SECONDS, WRITER_COUNT = 40, 2


class LmdbDatabase:
    def __init__(self, path, mode):
        self.environment = lmdb.open(path, map_size=256 * MIB, writemap=mode == "writemap")
        self.close = self.environment.close

    def commit_key(self, key):
        with self.environment.begin(write=True) as transaction:
            transaction.put(key.encode(), os.urandom(700))

    def list_keys(self):
        with self.environment.begin() as transaction:
            return {key.decode() for key, _ in transaction.cursor()}


class SqliteDatabase:
    def __init__(self, path, mode):
        is_new = not os.path.exists(path)
        self.connection = sqlite3.connect(path, isolation_level=None, timeout=1)
        self.close = self.connection.close
        if is_new:
            self.connection.executescript(
                f"pragma journal_mode={mode}; create table t(k unique, v)"
            )

    def commit_key(self, key):
        self.connection.execute("pragma synchronous=full")
        self.connection.execute("insert into t values(?, ?)", (key, os.urandom(700)))

    def list_keys(self):
        problems = self.connection.execute("pragma integrity_check").fetchall()
        rows = self.connection.execute("select k from t") if problems == [("ok",)] else []
        return {key for (key,) in rows}


DATABASE_TYPES = {
    "default": LmdbDatabase,
    "writemap": LmdbDatabase,
    "wal": SqliteDatabase,
    "truncate": SqliteDatabase,
}


def open_database(directory, mode):
    return contextlib.closing(DATABASE_TYPES[mode](f"{directory}/{mode}", mode))


def run_writer(directory, mode, writer_index, deadline):
    """Return the keys whose commit has succeeded."""
    generator, indexes, keys = random.Random(writer_index), itertools.count(), set()
    while time.monotonic() < deadline:
        errors = (lmdb.Error, sqlite3.OperationalError)
        with contextlib.suppress(*errors), open_database(directory, mode) as database:
            while generator.random() < 0.9 and time.monotonic() < deadline:
                with contextlib.suppress(*errors):
                    database.commit_key(key := f"{writer_index}-{next(indexes)}")
                    keys.add(key)
        time.sleep(generator.random() / 5)
    return keys


def check_databases(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    for mode in DATABASE_TYPES:
        with open_database(directory, mode) as database:
            database.commit_key("first")

    def set_quota(limit_bytes):
        cluster.check_admin("quota", "set", "--path", directory, "--bytes", limit_bytes)
        time.sleep(1)

    generator, deadline = random.Random(0), time.monotonic() + DURATION_SECONDS
    writers = list(itertools.product(DATABASE_TYPES, range(WRITER_COUNT)))
    with multiprocessing.Pool(len(writers)) as pool:
        results = pool.starmap_async(
            run_writer, [(directory, *writer, deadline) for writer in writers], 1
        )
        set_quota(1024 * MIB)
        while time.monotonic() < deadline and not IS_CONTROL:
            space = os.statvfs(directory)
            set_quota(
                (space.f_blocks - space.f_bfree) * space.f_frsize + generator.randrange(40000)
            )
            set_quota(1024 * MIB)
        committed_keys = results.get(90)
    problems = []
    for (mode, _), keys in zip(writers, committed_keys, strict=True):
        log(f"{mode}: {len(keys)} commits")
        with open_database(other_directory, mode) as database:
            if lost_keys := (keys | {"first"}) - database.list_keys():
                problems.append(f"mode={mode} lost {len(lost_keys)} committed keys")
    return "; ".join(problems)


run_scenario(check_databases)

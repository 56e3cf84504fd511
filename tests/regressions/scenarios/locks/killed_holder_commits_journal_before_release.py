# Bug: K191
"""A killed SQLite writer with `synchronous=OFF` corrupts its database for a reader on another
mount.

Its exit closes the database first, which commits the changed pages and releases the lock. The
journal is still buffered then, and is closed after the process's logs. SQLite guarantees that this
mode survives the crash of a process. In the control, the reader uses the writer's mount.
"""

import multiprocessing
import sqlite3
import time

from harness.calls import start_thread
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, ROW_COUNT, LOG_COUNT = 10, 100, 16


def create_database(path):
    connection = sqlite3.connect(path)
    connection.execute("CREATE TABLE items(version, padding)")
    connection.executemany("INSERT INTO items VALUES (1, ?)", [(b"x" * 900,)] * ROW_COUNT)
    connection.commit()
    connection.close()


def begin_update(path, is_updated):
    connection = sqlite3.connect(path)
    connection.execute("PRAGMA synchronous=OFF")
    connection.execute("PRAGMA cache_size=5")
    logs = [open(f"{path}.log{index}", "wb", buffering=0) for index in range(LOG_COUNT)]
    connection.execute("UPDATE items SET version = 2")
    for log in logs:
        log.write(b"updated\n")
    is_updated.set()
    time.sleep(60)


def count_versions(path):
    """Return the row count of each version, as soon as the database is not locked."""
    connection = sqlite3.connect(path, timeout=0)
    while True:
        try:
            return dict(connection.execute("SELECT version, count(*) FROM items GROUP BY 1"))
        except sqlite3.DatabaseError as error:
            if "locked" not in str(error):
                return repr(error)


def check_cluster(cluster):
    problems = []
    for index in range(ROUND_COUNT):
        paths = [f"{mount}/database{index}" for mount in cluster.mounts]
        create_database(paths[0])
        is_updated = multiprocessing.Event()
        writer = multiprocessing.Process(target=begin_update, args=(paths[0], is_updated))
        writer.start()
        assert is_updated.wait(60)
        reader = start_thread(count_versions, paths[not IS_CONTROL])
        time.sleep(0.05)
        writer.kill()
        writer.join()
        results = [reader.result(60), count_versions(paths[0])]
        if results != [{1: ROW_COUNT}] * 2:
            problems.append(f"round {index}: the reader and a later one got {results}")
    return problems


run_scenario(check_cluster, nodes=5, zone_size="16MiB", drive_size="1GiB", scale=1)

# Bug: K673
"""Writes to existing files take a full shard above its headroom. Shared locks then fail with
ENOSPC, so SQLite cannot read its database. No fault is injected.

With --control, the shard is only filled with names.
"""

import fcntl
import os
import sqlite3
import time

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_readers(cluster):
    writer, reader = cluster.mounts
    database = sqlite3.connect(f"{writer}/index.db")
    database.execute("CREATE TABLE samples (name)")
    database.close()
    descriptor = os.open(f"{writer}/table", os.O_CREAT | os.O_WRONLY)

    def create_links(thread_index):
        for index in range(10000):
            os.symlink("x" * 4000, f"{writer}/link-{thread_index}-{index}")

    def write_records():
        for index in range(200000):
            os.pwrite(descriptor, b"x", 2 * index)

    calls = [Call(create_links, index) for index in range(8)]
    log("symlink:", {call.wait_for_outcome(100) for call in calls})
    if not IS_CONTROL:
        log("write:", get_outcome(write_records))
    os.close(descriptor)
    time.sleep(5)
    with open(f"{reader}/index.db", "rb") as file:
        lock_outcome = get_outcome(fcntl.flock, file, fcntl.LOCK_SH)
    try:
        database = sqlite3.connect(f"file:{reader}/index.db?mode=ro", uri=True)
        database.execute("SELECT * FROM samples")
        query_outcome = "ok"
    except sqlite3.Error as error:
        query_outcome = str(error)
    log(result := f"LOCK_SH: {lock_outcome}; read-only SELECT: {query_outcome}")
    return None if lock_outcome == query_outcome == "ok" else result


run_scenario(check_readers, nodes=5, shards=1, drives_per_node=1, settings={"shard_memory": "8MiB"})

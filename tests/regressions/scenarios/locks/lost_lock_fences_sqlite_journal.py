# Bug: K103
"""A mount that has lost SQLite's lock still writes the journal, which rolls back another mount's
commits.
"""

import sqlite3
import time
from contextlib import closing

from harness.calls import start_thread
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

ROW_COUNT = 200


def check_cluster(cluster):
    paths = [f"{mount}/runs.db" for mount in cluster.mounts]
    first = sqlite3.connect(paths[0], isolation_level=None, check_same_thread=False)
    first.execute("CREATE TABLE runs(host, payload)")
    first.execute("BEGIN EXCLUSIVE")

    def finish_transaction():
        with closing(first):
            first.execute("INSERT INTO runs VALUES (0, 'x')")
            first.execute("COMMIT")

    def insert_rows():
        with closing(sqlite3.connect(paths[1], isolation_level=None, timeout=90)) as second:
            for _ in range(ROW_COUNT):
                second.execute("INSERT INTO runs VALUES (1, randomblob(300))")

    cluster.network.isolate_mount("mount-0")
    transaction, insertion = start_thread(finish_transaction), start_thread(insert_rows)
    if IS_CONTROL:
        time.sleep(15)  # The partition ends before the session timeout of 30 s.
    else:
        insertion.result()
    cluster.network.remove_partitions()
    insertion.result()
    log(
        f"mount 1 committed {ROW_COUNT} transactions; error on mount 0: {transaction.exception()!r}"
    )
    with closing(sqlite3.connect(paths[1], timeout=30)) as reader:
        row_count = reader.execute("SELECT count(*) FROM runs WHERE host = 1").fetchone()[0]
        integrity = reader.execute("PRAGMA integrity_check").fetchone()[0]
    if row_count != ROW_COUNT:
        return (
            f"{row_count} of {ROW_COUNT} committed rows remain; integrity_check returns"
            f" {integrity!r}"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=6, has_network_faults=True)

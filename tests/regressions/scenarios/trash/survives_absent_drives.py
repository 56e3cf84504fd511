# Bug: K12
"""Three drives that are absent for 5 s destroy the trash of a nearly empty cluster with six spare
nodes. They return with all their data, and live files lose nothing.

--control fails only two drives.
"""

import os
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"dataset": 60 * MIB})
    columns = next(iter(cluster.list_segments().values()))[: 2 if IS_CONTROL else 3]
    rows = cluster.check_admin("list-drives").splitlines()
    drives = [
        (column.node, int("data-1" in row))
        for column in columns
        for row in rows
        if column.drive in row
    ]
    os.unlink(path := cluster.dataset.get_path("dataset"))
    for fault in ("dead", "clear"):
        time.sleep(5)
        for node, index in drives:
            cluster.inject_fault(node, index, fault)
    time.sleep(12)
    cluster.wait_until_healthy()
    exit_status, output = cluster.run_admin("trash restore", path)
    if exit_status or cluster.dataset.count_bad_files():
        return f"trash restore exited with {exit_status}: {output}"


run_scenario(check_cluster, mounts=1, nodes=16, shards=1)

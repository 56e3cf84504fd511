# Bug: K12
"""Three drives are lost for good, and the operator deletes the lost file and removes the drives.
The cluster is healthy and has six spare nodes. A drain of another drive then never ends, and does
not say why: it waits for a move of a column of undecodable trash, which repair never starts.

--control loses two drives.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"dataset": 60 * MIB})
    columns = max(cluster.list_segments().values(), key=len)
    lost_columns = columns[: 2 if IS_CONTROL else 3]
    rows = cluster.check_admin("list-drives").splitlines()
    cluster.kill_nodes(nodes := [column.node for column in lost_columns])
    for column in lost_columns:
        index = int(any(column.drive in row and "data-1" in row for row in rows))
        cluster.format_drive(column.node, index)
    cluster.start_nodes(nodes)
    time.sleep(8)
    os.unlink(cluster.dataset.get_path("dataset"))
    cluster.wait_until_healthy(60)
    for column in lost_columns:
        cluster.log_admin(f"remove --drive {column.drive}")
    log(cluster.format_status())
    exit_status, output = cluster.run_admin(f"drain --drive {columns[5].drive} --wait", timeout=40)
    if exit_status:
        cluster.log_admin(f"remove --drive {columns[5].drive}")
        return f"drain --wait exited with {exit_status}: {output}; {cluster.format_status()}"


run_scenario(check_cluster, mounts=1, nodes=16, shards=1)

# Bug: K88
"""10 nodes and one shard, 60% full. Two drives are added to node 0, and the cluster is then idle.

With --control only one drive is added.
"""

import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

ADDED_DRIVE_COUNT = 2 - IS_CONTROL


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 150, 4 * MIB)
    for index in range(2, 2 + ADDED_DRIVE_COUNT):
        path = cluster.get_drive_path(0, index)
        cluster.edit_config(0, '.drive",\n]', f'.drive",\n    "{path}",\n]')
        cluster.format_drive(0, index)
    cluster.check_admin("maintenance on --node 0")
    cluster.kill_process("node-0")
    cluster.start_node(0)
    cluster.check_admin("maintenance off --node 0")
    moved_sizes = []
    for _ in range(6):
        time.sleep(20)
        status = cluster.get_status()
        used_counts = [
            drive["zone_count"] - drive["empty_zone_count"]
            for drive in status["drives"]
            if drive["node"] == 0
        ]
        moved_sizes.append(status["repair_bytes_written"] // MIB)
        log(
            f"moved {moved_sizes[-1]} MiB; used zones of 1 MiB on node 0: {used_counts};"
            f" {status['health']}"
        )
    if moved_sizes[-1] > 2 * sum(used_counts):
        return (
            f"node 0 stores {sum(used_counts)} MiB; rebalancing wrote {moved_sizes[-1]} MiB, "
            f"of which {moved_sizes[-1] - moved_sizes[-3]} MiB in the last 40 s"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=10, shards=1)

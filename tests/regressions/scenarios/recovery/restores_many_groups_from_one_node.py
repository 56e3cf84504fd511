# Bug: K170
"""If one node is the source of over 64 groups, planning alone exhausts its transfers. So `metadata
recover` restores no group, also after a restart of all nodes.

--control has only 8 shards.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives([0, 1, 2, 3])
    for _ in range(2):
        cluster.stop_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        time.sleep(8)
        exit_status, output = cluster.run_admin("metadata recover --accept-loss")
        if exit_status == 0:
            return None
    return output.splitlines()[-1]


run_scenario(
    check_cluster, metadata_drive_size="32GiB", mounts=1, nodes=5, shards=8 if IS_CONTROL else 64
)

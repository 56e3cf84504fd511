# Bug: K686
"""Three of six nodes are named as destroyed, and the survivors are voters of the cluster map. No
fourth node can store a mark, but the map must commit.

With --control, the node outside the map's group survives too.
"""

import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 45


def check_survivors(cluster):
    # A failed fix of K686 took this long to require such a mark.
    time.sleep(4)
    voters = cluster.get_status()["cluster_map"]["voters"]
    survivors = voters[:3] + [node for node in cluster.nodes if IS_CONTROL and node not in voters]
    addresses = [cluster.get_address(node) for node in cluster.nodes if node not in survivors]
    cluster.kill_nodes(cluster.nodes)
    cluster.change_settings({"destroyed_nodes": addresses})
    cluster.start_nodes(survivors)
    command = f"maintenance off --node {survivors[0]}"
    if not wait_until(lambda: cluster.run_admin(command, timeout=15)[0] == 0, TIMEOUT):
        return f"with survivors={survivors}, the cluster map does not commit within {TIMEOUT} s"


run_scenario(
    check_survivors,
    drives_per_node=2,
    nodes=6,
    shards=1,
    mounts=0,
    drive_size="32MiB",
    metadata_drive_size="16MiB",
)

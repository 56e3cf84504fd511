# Bug: K113
"""All voters of the cluster map are replaced, two of them while they are down. After a power cut, a
third has an old drive, and the five know only each other. They elect a leader of the old map.

--control leaves the current voters among their seeds.
"""

import json
import os
import shutil
import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["cluster_map"]["voters"]
    cluster.kill_nodes(voters[:3])
    path = cluster.get_drive_path(voters[2], "metadata")
    old_path = shutil.copy(path, f"{path}.old")
    cluster.start_node(voters[2])
    for node in voters:
        command = f"drain --node {node} --wait"
        assert wait_until(lambda command=command: cluster.log_admin(command)[0] == 0, 120)
    time.sleep(15)  # The removed replicas delete themselves.
    cluster.cut_power(set(cluster.nodes) - set(voters[:2]))
    os.rename(old_path, path)
    seeds = json.dumps([cluster.get_address(node) for node in voters])
    for node in [] if IS_CONTROL else voters:
        cluster.edit_config(node, r"seeds = \[[^\]]*\]", f"seeds = {seeds}")
    cluster.start_nodes(voters)
    if wait_until(lambda: (cluster.get_status().get("cluster_map") or {}).get("voters"), 30):
        return f"the removed voters {voters} serve the old cluster map"


run_scenario(
    check_cluster,
    drives_per_node=1,
    metadata_drive_size="16MiB",
    mounts=0,
    node_grace_period="5s",
    nodes=10,
    shards=1,
)

# Bug: K739
"""The data of a preserved state survives drains, unless they or the removals are refused.

One replica differs from the other four, and preserves its state. The served state then deletes the
files. Three healthy nodes are drained and removed, and no drive fails. After
`metadata recover --preserved`, the files must be readable. With --control, no node is drained.
"""

import os
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.files import MIB
from harness.memory_faults import TARGET, corrupt_memory
from harness.scenario import IS_CONTROL, run_scenario


def retire_nodes(cluster, nodes):
    """Return the nodes that were removed."""
    drained = [node for node in nodes if not cluster.log_admin(f"drain --node {node}")[0]]
    drained = [node for node in drained if not cluster.log_admin(f"drain --node {node} --wait")[0]]
    cluster.stop_nodes(drained)
    time.sleep(3)
    removed = [node for node in drained if not cluster.log_admin(f"remove --node {node}")[0]]
    cluster.start_nodes(set(drained) - set(removed))
    return removed


def check_preserved_data(cluster):
    os.symlink(TARGET, f"{cluster.mounts[0]}/link")
    names = cluster.dataset.write_tree("data", 30, 2 * MIB)
    status = cluster.get_status()
    shard = status["shards"][0]
    correct_node = next(node for node in shard["voters"] if node != shard["leader"])
    faulty_nodes = [node for node in shard["voters"] if node != correct_node]
    for node in faulty_nodes:
        corrupt_memory(cluster.get_pid(f"node-{node}"))
    # A start makes the leader compare the states.
    cluster.kill_nodes([correct_node])
    cluster.start_node(correct_node)
    if not wait_until(lambda: "differs" in cluster.format_status(), 30):
        raise RuntimeError("no replica differs")
    time.sleep(2)
    for name in names:
        os.unlink(cluster.dataset.get_path(name))
    time.sleep(2)
    cluster.check_admin("trash purge")

    voters = shard["voters"] + status["cluster_map"]["voters"]
    spare_nodes = [node for node in cluster.nodes if node not in voters][:3]
    removed_nodes = [] if IS_CONTROL else retire_nodes(cluster, spare_nodes)
    cluster.stop_processes(["mount-0"])
    cluster.stop_nodes(faulty_nodes)
    time.sleep(3)
    addresses = ",".join(map(cluster.get_address, faulty_nodes + removed_nodes))
    cluster.check_admin(f"metadata recover --destroyed {addresses} --preserved")
    cluster.check_admin(f"metadata recover --destroyed {addresses} --preserved --accept-loss")
    cluster.start_nodes(faulty_nodes)
    cluster.run_admin("wait-healthy --timeout 10")
    cluster.start_mount()
    log("the link's target:", os.readlink(f"{cluster.mounts[0]}/link"))
    if bad_files := cluster.dataset.count_bad_files():
        return f"of {len(names)} preserved files, {bad_files} after the removal of {removed_nodes}"


run_scenario(
    check_preserved_data, shards=1, nodes=14, mounts=1, drives_per_node=1, drive_size="48MiB"
)

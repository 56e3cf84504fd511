# Bug: K159
"""All voters of the cluster map are replaced. Three former voters start, one with an old drive,
while the five current voters are paused for longer than `peer_boot_timeout`. The former voters
elect a leader of the old map, although other running nodes know the current one. The two groups
then conflict.

--control starts that node with its current metadata drive.
"""

import os
import signal
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.commands import check_command
from harness.scenario import IS_CONTROL, run_scenario


def wait_for_voters(cluster, removed_nodes):
    def are_nodes_replaced():
        group = cluster.get_status()["cluster_map"]
        return group["healthy_voter_count"] == 5 and not set(group["voters"]) & set(removed_nodes)

    assert wait_until(are_nodes_replaced, 90)


def count_elections(cluster, nodes):
    return sum(cluster.read_log(f"node-{node}").count("leading the cluster map") for node in nodes)


def check_cluster(cluster):
    voters = cluster.get_status()["cluster_map"]["voters"]
    drive_path = cluster.get_drive_path(voters[2], "metadata")
    cluster.kill_nodes([voters[2]])
    check_command("cp", "--sparse=always", drive_path, f"{drive_path}.old")
    cluster.start_node(voters[2])
    cluster.wait_until_healthy()
    cluster.kill_nodes(voters[:2])
    wait_for_voters(cluster, voters[:2])
    for option in ("", "--wait"):
        for node in voters[2:]:
            cluster.check_admin(f"drain --node {node}", option)
    wait_for_voters(cluster, voters)
    cluster.dataset.write_tree("late", 16, 100_000)
    time.sleep(10)
    log(current_group := cluster.get_status()["cluster_map"])
    cluster.kill_nodes([voters[2]])
    if not IS_CONTROL:
        os.rename(f"{drive_path}.old", drive_path)
    for node in current_group["voters"]:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    election_count = count_elections(cluster, voters)
    cluster.start_nodes(voters[:3])
    time.sleep(30)
    has_second_group = count_elections(cluster, voters) > election_count
    for node in current_group["voters"]:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    time.sleep(40)
    cluster.log_admin("metadata list")
    cluster.log_admin("list-nodes")
    log("bad files:", cluster.dataset.count_bad_files())
    crashed_nodes = [node for node in cluster.nodes if not cluster.get_pid(f"node-{node}")]
    if has_second_group or crashed_nodes:
        return f"{has_second_group=}, {crashed_nodes=}, status: {cluster.format_status()}"


run_scenario(check_cluster, drive_size="64MiB", mounts=1, shards=1, node_grace_period="8s")

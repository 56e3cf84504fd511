"""Nodes that are paused during a revocation, and resume while the cluster map has no leader."""

import re
import signal
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.commands import check_success
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL


def check_missed_revocation(cluster, are_peers_down=False, injects_fault=False):
    """With `are_peers_down`, the resumed nodes reach no node that knows of the revocation.

    With `injects_fault`, the revoked admin runs `drive-fault` instead of a recovery.
    """
    directory = cluster.directory
    command = f"credentials issue --authority {directory}/authority.pem --role admin"
    output = check_success(cluster.run_binary(*command.split(), f"{directory}/revoked.pem"))
    config = read_file(f"{directory}/admin.toml").replace(b"admin.pem", b"revoked.pem")
    write_file(config_path := f"{directory}/revoked.toml", config)

    def run_revoked_admin(command):
        log(command, result := cluster.run_binary(*command.split(), "--config", config_path))
        return result

    cluster.wait_until_healthy()
    voters = cluster.get_status()["cluster_map"]["voters"]
    paused_nodes = [voters[4], *sorted(set(cluster.nodes) - set(voters))[:2]]
    for node in paused_nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    assert wait_until(lambda: cluster.format_status().count(" is down") == 3, 30)
    log(cluster.check_admin("credentials revoke --force", re.search(r"serial (\w+)", output)[1]))
    shard_voters = cluster.get_status()["shards"][0]["voters"]
    cluster.kill_nodes([*voters[:3], *sorted(set(shard_voters) - set(paused_nodes))[:3]])
    if are_peers_down:
        cluster.kill_nodes(set(cluster.nodes) - set(paused_nodes))
    if IS_CONTROL:
        cluster.kill_nodes(paused_nodes)
        cluster.start_nodes(paused_nodes)
    for node in paused_nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    time.sleep(20)  # Each node has asked all ten seeds.
    if injects_fault:
        command = f"drive-fault --node {paused_nodes[0]} --drive 0 stall:1"
        return None if run_revoked_admin(command)[0] else "the revoked admin injected a fault"
    if "cluster map" not in run_revoked_admin("metadata list")[1].partition("GROUP")[2]:
        return None
    addresses = ",".join(map(cluster.get_address, set(cluster.nodes) - set(paused_nodes)))
    command = f"metadata recover --allow-empty --destroyed {addresses}"
    run_revoked_admin(command)
    commands = f"{command} --accept-loss", "list-nodes"
    exit_statuses = [run_revoked_admin(item)[0] for item in commands]
    return f"the revoked admin listed replicas; its recover and list-nodes returned {exit_statuses}"

# Bug: K54
"""Blank nodes with one seed find too few peers to ask for revocations, and `create` fails."""

from harness.scenario import run_scenario


def check_cluster(cluster):
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        for drive in ("metadata", 0):
            cluster.format_drive(node, drive)
        cluster.edit_config(node, r"seeds = \[[^\]]*\]", f'seeds = ["{cluster.get_address(0)}"]')
    cluster.start_nodes(cluster.nodes)
    exit_status, output = cluster.run_admin("create")
    if exit_status:
        return f"create failed: {output}"


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=5, shards=1)

# Bug: K200
"""Revoked credentials are valid again after `format --force` of all drives and a new `create`."""

import re

from harness.commands import check_success
from harness.files import read_file, write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    directory = cluster.directory
    command = f"credentials issue --authority {directory}/authority.pem --role admin"
    output = check_success(cluster.run_binary(*command.split(), f"{directory}/revoked.pem"))
    config = read_file(f"{directory}/admin.toml").replace(b"admin.pem", b"revoked.pem")
    write_file(config_path := f"{directory}/revoked.toml", config)
    check_success(cluster.run_binary("list-nodes", "--config", config_path))
    cluster.check_admin("credentials revoke", re.search(r"serial (\w+)", output)[1])
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        for drive in ("metadata", 0):
            cluster.format_drive(node, drive)
    cluster.start_nodes(cluster.nodes)
    cluster.check_admin("create")
    if cluster.run_binary("list-nodes", "--config", config_path)[0] == 0:
        return "the new filesystem accepts the revoked credentials"


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=5, shards=1)

# Bug: K54
"""Restarted nodes without a cluster map execute `metadata recover --accept-loss` for revoked admin
credentials.

All nodes lose power, and three voters of the cluster map boot late. With --control only those three
stop, so the other nodes keep their revocation list.
"""

import re
import time
import tomllib

from harness.commands import BINARY, check_command, check_success, run_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 12


def check_revocation(cluster):
    directory, export_directory = cluster.directory, f"{cluster.scratch_directory}/export"
    output = check_command(
        BINARY,
        "credentials",
        "issue",
        "--authority",
        f"{directory}/authority.pem",
        "--role",
        "admin",
        f"{directory}/revoked.pem",
    )
    write_file(
        f"{directory}/revoked.toml",
        read_file(f"{directory}/admin.toml").replace(b"admin.pem", b"revoked.pem"),
    )

    def run_revoked(*arguments):
        return run_command(BINARY, *arguments, "--config", f"{directory}/revoked.toml", timeout=90)

    check_success(run_revoked("metadata", "export", export_directory))
    cluster.check_admin("credentials", "revoke", re.search(r"serial (\w+)", output)[1])
    time.sleep(3)
    if run_revoked("list-nodes")[0] == 0:
        return ["the running cluster accepts the revoked credentials"]
    late_nodes = cluster.get_status()["cluster_map"]["voters"][:3]
    cluster.kill_nodes(late_nodes if IS_CONTROL else range(NODE_COUNT))
    if not IS_CONTROL:
        for node in set(range(NODE_COUNT)) - set(late_nodes):
            cluster.start_node(node)
    time.sleep(5)
    addresses = [
        tomllib.loads(read_file(f"{directory}/node-configs/node-{node}.toml").decode())["node"][
            "address"
        ]
        for node in late_nodes
    ]
    exit_status, output = run_revoked(
        "metadata",
        "recover",
        "--from",
        export_directory,
        "--destroyed",
        ",".join(addresses),
        "--accept-loss",
    )
    print(f"exit status {exit_status}: {output[:1000]}")
    print("list-nodes with the revoked credentials: exit status", run_revoked("list-nodes")[0])
    # Without the three voters, the map has a leader only if the recovery has replaced its replicas.
    if cluster.run_admin("list-nodes")[0] == 0:
        return [
            "revoked credentials replaced the cluster map's replicas; its voters are now"
            f" {cluster.get_status()['cluster_map']['voters']}"
        ]
    return []


run_scenario(check_revocation, nodes=NODE_COUNT)

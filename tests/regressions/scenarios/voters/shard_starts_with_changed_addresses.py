# Bug: K84
"""Restarts the cluster with new addresses for three voters of shard 0. No voter of the cluster map
changes.

--control changes only one address.
"""

import glob

from harness.scenario import IS_CONTROL, run_scenario


def change_address(cluster, node):
    """Replace the node's address in all configuration files, as `init` does."""
    address = cluster.get_address(node)
    host, port = address.split(":")
    for path in glob.glob(f"{cluster.directory}/*.toml") + glob.glob(
        f"{cluster.directory}/node-configs/*.toml"
    ):
        text = open(path).read().replace(f'"{address}"', f'"{host}:{int(port) + 100}"')
        with open(path, "w") as file:
            file.write(text)


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 300_000 for index in range(20)})
    status = cluster.get_status()
    nodes = [
        node
        for node in status["shards"][0]["voters"]
        if node not in status["cluster_map"]["voters"]
    ][: 1 if IS_CONTROL else 3]
    cluster.stop_cluster()
    for node in nodes:
        change_address(cluster, node)
    cluster.start_nodes(cluster.nodes)
    code, _ = cluster.log_admin("wait-healthy --timeout 90")
    status = cluster.get_status()
    cluster.log_admin("list-nodes")
    if code and status.get("unknown_shards"):
        cluster.log_admin("metadata list")
        return (
            f"all nodes are up, but shards {status['unknown_shards']} have no leader 90 s after"
            f" nodes {nodes} changed their addresses"
        )
    cluster.run_local("up")
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return f"every shard has a leader, and {len(bad_files)} files are bad"


run_scenario(check_cluster, mounts=1)

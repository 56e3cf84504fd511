# Bug: K160
"""A cluster whose nodes all restart with new addresses and new `seeds` stays unavailable.

The map leader refuses a new address until the old one has been silent, and counts no silence until
it has accepted a heartbeat.

--control keeps the addresses of two nodes.
"""

import glob

from harness.files import read_text, write_file
from harness.scenario import IS_CONTROL, run_scenario


def change_address(cluster, node):
    """Replace the node's address in all configuration files, as `init` does."""
    address = cluster.get_address(node)
    host, port = address.split(":")
    for pattern in ("*.toml", "node-configs/*.toml"):
        for path in glob.glob(f"{cluster.directory}/{pattern}"):
            text = read_text(path).replace(f'"{address}"', f'"{host}:{int(port) + 100}"')
            write_file(path, text.encode())


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 8, 1000)
    cluster.stop_cluster()
    for node in cluster.nodes[2 if IS_CONTROL else 0 :]:
        change_address(cluster, node)
    cluster.start_nodes(cluster.nodes)
    if cluster.run_admin("wait-healthy --timeout 30")[0]:
        print(cluster.read_log("node-0").splitlines()[-1])
        return f"all nodes run, but after 30 s the cluster is {cluster.format_status()}"
    cluster.start_mount()
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=5, shards=1)

# Bug: K236
"""Seven nodes of twelve, none a voter of the cluster map, get new addresses while the cluster is
stopped. The voters keep their `seeds`. All twelve start, and the cluster must serve unaided.

--control changes five addresses.
"""

import glob

from harness.files import read_text, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 8, 1000)
    voters = cluster.get_status()["cluster_map"]["voters"]
    nodes = [node for node in cluster.nodes if node not in voters][: 5 if IS_CONTROL else 7]
    cluster.stop_cluster()
    paths = [*glob.glob(f"{cluster.directory}/*.toml"), *map(cluster.get_config_path, nodes)]
    for address in list(map(cluster.get_address, nodes)):
        host, port = address.split(":")
        for path in paths:
            text = read_text(path).replace(f'"{address}"', f'"{host}:{int(port) + 100}"')
            write_file(path, text.encode())
    cluster.start_nodes(cluster.nodes)
    if cluster.run_admin("wait-healthy --timeout 45")[0]:
        return f"all nodes run, but after 45 s the cluster is {cluster.format_status()}"
    cluster.start_mount()
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=12, shards=1)

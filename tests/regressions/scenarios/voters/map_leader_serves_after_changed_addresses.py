# Bug: K236
"""Seven nodes of twelve, none a voter of the cluster map, get new addresses while the cluster is
stopped. A certificate proves no node id, so `status` must ask for those addresses in `seeds`, and
the cluster must serve once they are there. Its map's leader used to call only the old addresses.

--control changes five addresses.
"""

import glob
import json

from harness.calls import wait_until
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
    if not IS_CONTROL:
        if not wait_until(lambda: "`seeds`" in cluster.format_status(), 45):
            return f"the status does not name `seeds`: {cluster.format_status()}"
        cluster.stop_nodes(cluster.nodes)
        seeds = json.dumps(list(map(cluster.get_address, cluster.nodes)))
        for node in cluster.nodes:
            cluster.edit_config(node, r"^seeds = \[[^]]*]", f"seeds = {seeds}")
        cluster.start_nodes(cluster.nodes)
    if cluster.run_admin("wait-healthy --timeout 45")[0]:
        return f"all nodes run, but after 45 s the cluster is {cluster.format_status()}"
    cluster.start_mount()
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=12, shards=1)

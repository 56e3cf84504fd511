# Bug: K159
"""After a power cut with two blank voters, the cluster map waits for ever if five of its seeds were
drained and removed. All five voters answer, and three have their metadata drives.

--control removes only four nodes.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 8, 1000)
    for node in range(4 if IS_CONTROL else 5):
        cluster.check_admin(f"drain --node {node} --wait")
        cluster.stop_nodes([node])
        cluster.nodes.remove(node)
        assert wait_until(lambda node=node: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    cluster.wait_until_healthy()
    blank_nodes = cluster.get_status()["cluster_map"]["voters"][-2:]
    cluster.cut_power(cluster.nodes)
    for node in blank_nodes:
        cluster.format_drive(node, "metadata")
    cluster.start_nodes(cluster.nodes)
    if cluster.run_admin("wait-healthy --timeout 50")[0]:
        return f"all remaining nodes run, but after 50 s the cluster is {cluster.format_status()}"
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=10, shards=1)

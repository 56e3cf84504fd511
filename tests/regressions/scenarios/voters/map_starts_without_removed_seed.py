# Bug: K159
"""After a power cut with two blank voters, the cluster map waits for ever for a removed node.

That node was drained and removed, but the other nodes' `seeds` still list it. They take it for a
silent witness, although all five voters answer and three have their metadata drives.

--control leaves the drained node running.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario

REMOVED_NODE = 0


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 8, 1000)
    cluster.check_admin(f"drain --node {REMOVED_NODE} --wait")
    if not IS_CONTROL:
        cluster.stop_nodes([REMOVED_NODE])
        cluster.nodes.remove(REMOVED_NODE)
        assert wait_until(lambda: cluster.run_admin(f"remove --node {REMOVED_NODE}")[0] == 0, 30)
    cluster.wait_until_healthy()
    blank_nodes = cluster.get_status()["cluster_map"]["voters"][-2:]
    cluster.cut_power(cluster.nodes)
    for node in blank_nodes:
        cluster.format_drive(node, "metadata")
    cluster.start_nodes(cluster.nodes)
    if cluster.run_admin("wait-healthy --timeout 50")[0]:
        cluster.log_admin("status")
        cluster.log_admin("metadata list")
        cluster.log_admin("metadata recover")
        return f"all remaining nodes run, but after 50 s the cluster is {cluster.format_status()}"
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=7, shards=1)

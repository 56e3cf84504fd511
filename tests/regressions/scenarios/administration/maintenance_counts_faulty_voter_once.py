# Bug: K295
"""Two metadata drives of five nodes fail. Their replacement starts with `maintenance on`, which is
refused for both nodes, although stopping one costs no voter. After the first drive is replaced
regardless, `maintenance off` waits for the voter of the other node.

With --control, one drive fails.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 8, 100_000)
    nodes, results = [1] if IS_CONTROL else [1, 2], []
    for node in nodes:
        cluster.inject_fault(node, "metadata", "dead")
    time.sleep(12)
    cluster.log_admin("status")
    for node in nodes:
        results.append(cluster.log_admin(f"maintenance on --node {node} --timeout 20"))
        cluster.replace_metadata_drives([node])
        results.append(cluster.log_admin(f"maintenance off --node {node} --timeout 20"))
    cluster.wait_until_healthy()
    assert not cluster.dataset.count_bad_files()
    return [output.splitlines()[-1] for exit_status, output in results if exit_status]


run_scenario(check_cluster, nodes=5, mounts=1, shards=1, drives_per_node=1)

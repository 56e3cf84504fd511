# Bug: K241
"""On ten nodes, a codeword has two corrupt blocks while a node is down. The file is deleted, and
the node returns during its drain. The codeword is decodable again, but the two corrupt columns are
never restored, so the drain never ends.

With --control, the node's column has a higher index than the corrupt ones.
"""

import os
import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    time.sleep(3)
    columns = max(cluster.list_segments().values(), key=len)
    cluster.restart_cluster()
    node = columns[3 if IS_CONTROL else 0].node
    cluster.stop_nodes([node])
    for column in columns[1:3]:
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:20:{100 * column.node}")
    assert wait_until(lambda: cluster.get_status()["lost_bytes"], 60, 1)
    time.sleep(8)
    os.unlink(cluster.dataset.get_path("file"))
    time.sleep(4)
    cluster.check_admin(f"drain --node {node}")
    cluster.start_node(node)
    cluster.wait_until_healthy()
    exit_status, output = cluster.run_admin(f"drain --node {node} --wait", timeout=70)
    if exit_status:
        return f"after 70 s: {output.splitlines()[-1]}"
    cluster.stop_nodes([node])
    assert wait_until(lambda: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    cluster.log_admin(f"trash restore {cluster.dataset.get_path('file')}")
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 15, 2):
        return f"reads: {cluster.dataset.count_bad_files()}"


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1, node_grace_period="8s")

# Bug: K230
"""On ten nodes, one is down beyond the grace period while a codeword has two corrupt blocks. The
node returns, and is drained and removed at once. Its drain does not wait until its valid block has
restored the codeword, so the bytes stay unreadable, although only two blocks ever failed.

--control waits until the cluster is healthy before the drain.
"""

import time

from harness.calls import wait_until
from harness.lost_codewords import lose_codeword
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    node = lose_codeword(cluster)
    time.sleep(40)
    cluster.start_node(node)
    assert wait_until(lambda: "10 of 10 readable" in cluster.check_admin("status"), 30)
    if IS_CONTROL:
        cluster.wait_until_healthy()
    assert cluster.log_admin(f"drain --node {node} --wait", 80)[0] == 0
    cluster.stop_nodes([node])
    assert wait_until(lambda: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 20, 2):
        return f"reads: {cluster.dataset.count_bad_files()}; fsck: {cluster.run_admin('fsck')[1]}"


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1, node_grace_period="8s")

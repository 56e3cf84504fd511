# Bug: K230
"""A node is down beyond the grace period while a codeword has two corrupt blocks, and the file is
deleted. The node returns, and is drained and removed. Neither repair nor the drain copies its valid
block, so the restored file is unreadable, although only two blocks of the codeword ever failed.

--control restores the file before the drain.
"""

import os
import time

from harness.calls import wait_until
from harness.lost_codewords import lose_codeword
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    path = cluster.dataset.get_path("file")
    node = lose_codeword(cluster)
    time.sleep(10)
    os.unlink(path)
    time.sleep(5)
    cluster.start_node(node)
    cluster.log_admin("wait-healthy --timeout 20")
    time.sleep(10)
    if IS_CONTROL:
        cluster.log_admin(f"trash restore {path}")
    if cluster.log_admin(f"drain --node {node} --wait", 60)[0] == 0:
        cluster.log_admin("status")
        cluster.stop_nodes([node])
        assert wait_until(lambda: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    if not IS_CONTROL:
        cluster.log_admin(f"trash restore {path}")
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 15, 2):
        return f"reads: {cluster.dataset.count_bad_files()}; fsck: {cluster.run_admin('fsck')[1]}"


run_scenario(check_cluster, mounts=1, nodes=12, drives_per_node=1, shards=1, node_grace_period="8s")

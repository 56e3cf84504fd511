# Bug: K240
"""A node is down beyond the grace period while a codeword has two corrupt blocks. It returns during
its drain, and the file is deleted. Another file shares the segment, so the drain ends without the
node's valid block, and the restored file is unreadable after the node's removal.

--control writes no other file.
"""

import os
import time

from harness.calls import wait_until
from harness.files import generate_bytes, write_file
from harness.lost_codewords import lose_codeword
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 4_000_000})
    path = cluster.dataset.get_path("file")
    if not IS_CONTROL:
        write_file(cluster.dataset.get_path("other"), generate_bytes(1, 3_500_000))
    node = lose_codeword(cluster)
    time.sleep(15)  # The lost blocks are read again 13 s and 26 s after their loss.
    cluster.check_admin(f"drain --node {node}")
    cluster.start_node(node)
    assert wait_until(lambda: " is lost" not in cluster.format_status(), 20)
    os.unlink(path)
    if cluster.log_admin(f"drain --node {node} --wait", 90)[0] == 0:
        cluster.stop_nodes([node])
        assert wait_until(lambda: cluster.run_admin(f"remove --node {node}")[0] == 0, 30)
    cluster.log_admin(f"trash restore {path}")
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 15, 2):
        return f"reads: {cluster.dataset.count_bad_files()}; fsck: {cluster.run_admin('fsck')[1]}"


run_scenario(check_cluster, mounts=1, nodes=12, drives_per_node=1, shards=1, node_grace_period="8s")

# Bug: K242
"""On ten nodes, one is down beyond the grace period while a codeword has two corrupt blocks, and
the file is deleted. The node returns, and another one is drained and removed before repair has read
the lost blocks again. The restored file is unreadable, although only two blocks of the codeword
ever failed.

--control waits for that read before the drain.
"""

import os
import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    path = cluster.dataset.get_path("file")
    time.sleep(3)
    columns = max(cluster.list_segments().values(), key=len)
    cluster.restart_cluster()
    down_node, drained_node = columns[2].node, columns[5].node
    cluster.stop_nodes([down_node])
    for column in columns[:2]:
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:20:{100 * column.node}")
    assert wait_until(lambda: cluster.get_status()["lost_bytes"], 90, 1)
    time.sleep(24)
    os.unlink(path)
    time.sleep(5)  # The lost blocks are read again 26 s and 51 s after their loss.
    cluster.start_node(down_node)
    assert wait_until(lambda: " is lost" not in cluster.format_status(), 30)
    if IS_CONTROL:
        time.sleep(40)
    cluster.check_admin(f"drain --node {drained_node} --wait", timeout=90)
    cluster.stop_nodes([drained_node])
    assert wait_until(lambda: cluster.run_admin(f"remove --node {drained_node}")[0] == 0, 30)
    cluster.log_admin(f"trash restore {path}")
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 15, 2):
        return f"reads: {cluster.dataset.count_bad_files()}; fsck: {cluster.run_admin('fsck')[1]}"


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1, node_grace_period="8s")

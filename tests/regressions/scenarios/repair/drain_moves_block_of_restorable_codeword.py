# Bug: K11
"""On ten nodes, one is briefly down while a codeword has two corrupt blocks. The drain of a healthy
node ends without having moved its block of that codeword, and `remove` accepts the node. When the
other node returns, the bytes stay unreadable, although only two blocks of the codeword ever failed.

--control has an eleventh node.
"""

import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30_000_000})
    time.sleep(3)
    columns = max(cluster.list_segments().values(), key=len)
    cluster.restart_cluster()
    down_node, drained_node = columns[2].node, columns[3].node
    cluster.stop_nodes([down_node])
    for column in columns[:2]:
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:20:{100 * column.node}")
    time.sleep(3)
    if cluster.log_admin(f"drain --node {drained_node} --wait", 25)[0]:
        cluster.start_node(down_node)
        cluster.check_admin(f"drain --node {drained_node} --wait", timeout=80)
    cluster.log_admin("status")
    cluster.stop_nodes([drained_node])
    assert wait_until(lambda: cluster.run_admin(f"remove --node {drained_node}")[0] == 0, 30)
    if not cluster.get_pid(f"node-{down_node}"):
        cluster.start_node(down_node)
    time.sleep(5)
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 35, 2):
        return f"reads: {cluster.dataset.count_bad_files()}; fsck: {cluster.run_admin('fsck')[1]}"


run_scenario(check_cluster, mounts=1, nodes=11 if IS_CONTROL else 10, drives_per_node=1, shards=1)

# Bug: K230
"""On ten nodes, one is briefly down while two codewords of a segment have two corrupt blocks each.
The drained node has a corrupt block of the first, and a valid block of the second. Its drain ends,
and `remove` accepts it. When the other node returns, the second codeword stays undecodable,
although only two of its blocks ever failed.

--control leaves the first codeword intact. The drain then waits for the other node.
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
    corrupt_blocks = [(0, 20), (1, 20)] + ([] if IS_CONTROL else [(0, 100), (3, 100)])
    for index, block in corrupt_blocks:
        column = columns[index]
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:{block}:{100 * column.node}")
    time.sleep(3)
    if cluster.log_admin(f"drain --node {drained_node} --wait", 45)[0]:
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


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1)

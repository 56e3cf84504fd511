# Possible violation: two nodes down: \{'EIO': \d+\}$
# Bug: K96
"""A moved drive puts two columns of a segment on one node. Until repair, the failure of that node
and one other makes files unreadable.

--control moves no drive.
"""

from harness.files import MIB
from harness.moved_drive import TARGET_NODE, move_drive
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 20, 4 * MIB)
    cluster.stop_processes(["mount-0"])
    if not IS_CONTROL:
        move_drive(cluster)
    cluster.kill_nodes([0, TARGET_NODE])
    if bad_counts := cluster.dataset.count_bad_files():
        return f"reads of 20 files with two nodes down: {bad_counts}"


run_scenario(check_cluster, nodes=10, shards=1)

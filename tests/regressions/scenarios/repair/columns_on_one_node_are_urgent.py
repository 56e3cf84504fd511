# Bug: K96
"""A moved drive puts two columns of a segment on one node. Their repair ignores the budget of
ordinary repairs, at which it would take minutes. Two nodes may then fail.
"""

from harness.files import MIB
from harness.moved_drive import TARGET_NODE, move_drive
from harness.scenario import run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 20, 4 * MIB)
    cluster.stop_processes(["mount-0"])
    move_drive(cluster)
    if cluster.run_admin("wait-healthy --timeout 60", timeout=80)[0]:
        return f"no repair within 60 s: {cluster.format_status()}"
    cluster.kill_nodes([0, TARGET_NODE])
    if bad_counts := cluster.dataset.count_bad_files():
        return f"reads of 20 files with two nodes down: {bad_counts}"


run_scenario(check_cluster, nodes=10, shards=1, settings={"repair_bytes_per_second": "64KiB"})

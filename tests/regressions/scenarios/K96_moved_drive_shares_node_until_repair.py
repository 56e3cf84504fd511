# Expected: failure in some runs
"""A moved drive puts two columns of a segment on one node. Until repair, the failure of that node
and one other makes files unreadable.

--control moves no drive.
"""

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

SOURCE_NODE, TARGET_NODE = 8, 9


def count_target_drives(cluster):
    return sum(drive["node"] == TARGET_NODE for drive in cluster.get_status()["drives"])


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 20, 4 * MIB)
    cluster.stop_processes(["mount-0"])
    if not IS_CONTROL:
        path, drive_count = cluster.get_drive_path(SOURCE_NODE, 0), count_target_drives(cluster)
        cluster.stop_nodes([SOURCE_NODE, TARGET_NODE])
        cluster.edit_config(SOURCE_NODE, r'^.*data-0.drive",\n', "")
        cluster.edit_config(TARGET_NODE, r"^data_drives = \[", rf'\g<0>"{path}",')
        cluster.start_nodes([SOURCE_NODE, TARGET_NODE])
        assert wait_until(lambda: count_target_drives(cluster) > drive_count, 30)
    cluster.kill_nodes([0, TARGET_NODE])
    if bad_counts := cluster.dataset.count_bad_files():
        return f"reads of 20 files with two nodes down: {bad_counts}"


run_scenario(check_cluster, nodes=10, shards=1)

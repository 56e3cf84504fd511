"""Moves a drive to a node that already has a column of each segment."""

import os

from harness.calls import wait_until

SOURCE_NODE, TARGET_NODE = 8, 9


def count_target_drives(cluster):
    return sum(drive["node"] == TARGET_NODE for drive in cluster.get_status()["drives"])


def move_drive(cluster):
    path, drive_count = cluster.get_drive_path(SOURCE_NODE, 0), count_target_drives(cluster)
    cluster.stop_nodes([SOURCE_NODE, TARGET_NODE])
    cluster.edit_config(SOURCE_NODE, r'^.*data-0.drive",\n', "")
    cluster.edit_config(TARGET_NODE, r"^data_drives = \[", rf'\g<0>"{path}",')
    cluster.start_nodes([SOURCE_NODE, TARGET_NODE])
    assert wait_until(lambda: count_target_drives(cluster) > drive_count, 30)


def rename_drives(cluster, nodes, old_suffix, new_suffix):
    cluster.stop_nodes(nodes)
    for node in nodes:
        path = cluster.get_drive_path(node, 0)
        os.rename(path + old_suffix, path + new_suffix)
    cluster.start_nodes(nodes)

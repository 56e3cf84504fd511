# Bug: K219
"""Three drives are added after a metadata export, and three columns of a file move to them. All
metadata drives are lost, and the new drives are absent during the recovery and for 30 s after it.
The restored cluster map does not list them, so the cleaner marks the bytes as lost and frees the
segment. The returning drives then reset the only zones of those columns.

With --control, the drives are added before the export.
"""

import os
import time

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

NEW_NODES = [10, 11, 12]


def rename_drives(cluster, old_suffix, new_suffix):
    cluster.stop_nodes(NEW_NODES)
    for node in NEW_NODES:
        path = cluster.get_drive_path(node, 0)
        os.rename(path + old_suffix, path + new_suffix)
    cluster.start_nodes(NEW_NODES)


def check_cluster(cluster):
    rows = [line.split() for line in cluster.check_admin("list-drives").splitlines()[1:]]
    rename_drives(cluster, "", ".absent")
    for command in (f"remove --drive {row[1]}" for row in rows if int(row[0]) in NEW_NODES):
        assert wait_until(lambda command=command: cluster.run_admin(command)[0] == 0, 20)
    cluster.dataset.write_files({"file": 7 * MIB})
    cluster.stop_processes(["mount-0"])  # Seals the mount's segments.
    cluster.start_mount()
    columns = next(iter(cluster.list_segments().values()))
    export_command = f"metadata export {cluster.scratch_directory}/export"
    if not IS_CONTROL:
        cluster.check_admin(export_command)
    rename_drives(cluster, ".absent", "")
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.check_admin(export_command)
    for column in columns[:3]:
        cluster.check_admin(f"drain --drive {column.drive} --wait")
    assert not cluster.dataset.count_bad_files()
    cluster.stop_processes(["mount-0"])
    time.sleep(2)

    rename_drives(cluster, "", ".absent")
    cluster.replace_metadata_drives(cluster.nodes)
    command = f"metadata recover --from {cluster.scratch_directory}/export"
    assert wait_until(lambda: cluster.log_admin(command)[0] == 0, 20)
    cluster.check_admin(command, "--accept-loss")
    time.sleep(30)
    rename_drives(cluster, ".absent", "")
    cluster.start_mount()
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 25, 2):
        cluster.log_admin("list-drives")
        cluster.log_admin("fsck")
        return f"reads after the drives have returned: {cluster.dataset.count_bad_files()}"


run_scenario(check_cluster, mounts=1, nodes=13, drives_per_node=1, shards=1)

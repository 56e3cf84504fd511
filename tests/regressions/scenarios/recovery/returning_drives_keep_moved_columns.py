# Bug: K218
"""Three drives are drained after a metadata export. They and the drives that took their columns are
absent during the recovery, and return together. The shard refuses the moved columns, as the old
drives are readable and have not yet reported their empty zones. The new drives then reset the only
zones of those columns, and the files are lost.

With --control, the old drives return 12 s before the new ones.
"""

import os
import time

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

# Their restart does not cost the cluster map its quorum.
OLD_NODES, NEW_NODES = [3, 4, 9], [10, 11, 12]


def rename_drives(cluster, nodes, old_suffix, new_suffix):
    for node in nodes:
        path = cluster.get_drive_path(node, 0)
        os.rename(path + old_suffix, path + new_suffix)


def check_cluster(cluster):
    rows = [line.split() for line in cluster.check_admin("list-drives").splitlines()[1:]]
    drives = {int(row[0]): row[1] for row in rows}
    for node in NEW_NODES:
        cluster.check_admin(f"drain --drive {drives[node]} --wait")
    cluster.dataset.write_tree("directory", 30, 7 * MIB)
    cluster.stop_processes(["mount-0"])  # Seals the mount's segments.
    cluster.start_mount()
    time.sleep(4)
    cluster.check_admin("metadata export", export_directory := f"{cluster.directory}/export")
    for node in NEW_NODES:
        cluster.check_admin(f"drain --cancel --drive {drives[node]}")
    for node in OLD_NODES:
        cluster.check_admin(f"drain --drive {drives[node]} --wait")
    assert not cluster.dataset.count_bad_files()
    time.sleep(2)
    cluster.stop_processes(["mount-0"])
    voters = cluster.get_status()["shards"][0]["voters"]

    cluster.replace_metadata_drives(voters)
    cluster.stop_nodes(NEW_NODES + OLD_NODES)
    rename_drives(cluster, NEW_NODES + OLD_NODES, "", ".absent")
    cluster.start_nodes(NEW_NODES + OLD_NODES)
    command = f"metadata recover --from {export_directory}"
    assert wait_until(lambda: cluster.run_admin(command)[0] == 0, 20)
    cluster.check_admin(command, "--accept-loss")
    time.sleep(5)
    # Each node reopens its absent drives every 5 s.
    rename_drives(cluster, OLD_NODES, ".absent", "")
    time.sleep(12 if IS_CONTROL else 0)
    rename_drives(cluster, NEW_NODES, ".absent", "")
    time.sleep(12)
    cluster.start_mount()
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 20, 2):
        return f"reads after the drives have returned: {cluster.dataset.count_bad_files()}"


run_scenario(check_cluster, mounts=1, nodes=13, drives_per_node=1, shards=1)

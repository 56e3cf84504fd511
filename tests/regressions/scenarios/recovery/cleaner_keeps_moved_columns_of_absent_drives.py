# Bug: K10
"""Three columns move after a metadata export, and their new drives are absent during the recovery
and for 30 s after it. The cleaner marks the bytes as lost and frees the segment, because the old
drives answer. The returning drives then reset the only zones of those columns, and the file is
lost.

With --control, the drives are absent only for the 30 s after the recovery.
"""

import time

from harness.calls import wait_until
from harness.files import MIB
from harness.moved_drive import rename_drives
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 7 * MIB})
    cluster.stop_processes(["mount-0"])  # Seals the mount's segments.
    cluster.start_mount()
    segment, columns = next(iter(cluster.list_segments().items()))
    cluster.check_admin("metadata export", export_directory := f"{cluster.directory}/export")
    for column in columns[:3]:
        cluster.check_admin(f"drain --drive {column.drive} --wait")
    nodes = [column.node for column in cluster.list_segments()[segment][:3]]
    assert not cluster.dataset.count_bad_files()
    cluster.stop_processes(["mount-0"])
    voters = cluster.get_status()["shards"][0]["voters"]
    if not IS_CONTROL:
        rename_drives(cluster, nodes, "", ".absent")
    cluster.replace_metadata_drives(voters)
    command = f"metadata recover --accept-loss --from {export_directory}"
    assert wait_until(lambda: cluster.log_admin(command)[0] == 0, 20)
    if IS_CONTROL:
        rename_drives(cluster, nodes, "", ".absent")
    time.sleep(30)
    rename_drives(cluster, nodes, ".absent", "")
    cluster.start_mount()
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 25, 2):
        return f"reads after the drives have returned: {cluster.dataset.count_bad_files()}"


run_scenario(check_cluster, mounts=1, nodes=14, drives_per_node=1, shards=1)

# Bug: K10
"""Three columns move after the metadata copy, and their new drives are absent during the recovery.
The file stays unreadable after those drives return.

With --control, the drives are present.
"""

import re

from harness.calls import wait_until
from harness.files import MIB
from harness.moved_drive import rename_drives
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    cluster.dataset.write_files({"file": 7 * MIB})
    cluster.stop_processes(["mount-0"])  # Seals the mount's segments.
    cluster.start_mount()
    segment, columns = next(iter(cluster.list_segments().items()))
    cluster.check_admin("metadata copy")
    copy_nodes = re.search(r"shard 0 +\w+ +\S+ +(\S+)", cluster.check_admin("metadata list"))[
        1
    ].split(",")
    # The drain of a drive with a metadata copy would write a new copy.
    indexes = [index for index, column in enumerate(columns) if str(column.node) not in copy_nodes][
        :3
    ]
    for index in indexes:
        column = columns[index]
        cluster.check_admin(f"drain --drive {column.drive} --wait")
        cluster.stop_nodes([column.node])
        cluster.format_drive(column.node, 0)
        cluster.start_node(column.node)
    columns = cluster.list_segments()[segment]
    nodes = [] if IS_CONTROL else [columns[index].node for index in indexes]
    assert not cluster.dataset.count_bad_files()
    cluster.stop_processes(["mount-0"])
    rename_drives(cluster, nodes, "", ".absent")
    cluster.replace_metadata_drives(voters)
    exit_status, _ = cluster.log_admin("metadata recover --accept-loss")
    rename_drives(cluster, nodes, ".absent", "")
    if exit_status:
        assert wait_until(lambda: cluster.log_admin("metadata recover --accept-loss")[0] == 0, 20)
    cluster.start_mount()
    if not wait_until(lambda: not cluster.dataset.count_bad_files(), 15, 2):
        return f"reads after the drives have returned: {cluster.dataset.count_bad_files()}"


run_scenario(check_cluster, mounts=1, nodes=14, drives_per_node=1, shards=1)

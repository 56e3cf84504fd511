# Bug: K10
"""After the metadata copy, a rebuild cannot decode one block of a column. The recovery adopts that
column, and `fsck` is clean although the file is unreadable.
"""

import re

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"file": 30 * MIB})
    cluster.restart_cluster()
    segment, columns = max(cluster.list_segments().items(), key=lambda item: len(item[1]))
    cluster.check_admin("metadata copy")
    listing = cluster.check_admin("metadata list")
    copy_nodes = re.search(r"shard 0 +\w+ +\S+ +(\S+)", listing)[1].split(",")
    rebuilt = next(column for column in columns if str(column.node) not in copy_nodes)
    for column in columns[-2:]:
        cluster.inject_fault(column.node, 0, f"bit-flip:{column.zone}:20:{100 * column.node}")
    cluster.stop_nodes([rebuilt.node])
    cluster.format_drive(rebuilt.node, 0)
    cluster.start_node(rebuilt.node)
    assert wait_until(lambda: "cannot be decoded" in cluster.format_status(), 90), segment
    expected = cluster.get_json("fsck")["lost_ranges"]
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][0]["voters"])
    cluster.check_admin("metadata recover --accept-loss")
    if (actual := cluster.get_json("fsck")["lost_ranges"]) != expected:
        return f"fsck lists {actual}, expected {expected}"


run_scenario(check_cluster, mounts=1, drives_per_node=1, shards=1)

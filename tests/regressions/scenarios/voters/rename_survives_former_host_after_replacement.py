# Bug: K3
"""A node runs on another host while two voters are replaced, and then falls back to its former host
and that host's old metadata drive. The new voters do not know its generation, and the other two
start 12 s late. The old log mark counts, and a completed rename is undone.

--control reboots the former host.
"""

import os
import time

from harness.calls import call_with_timeout, wait_until
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.hosts import start_node_on_other_host
from harness.scenario import IS_CONTROL, run_scenario


def check_rename(cluster):
    def get_voters():
        return set(cluster.get_status()["shards"][0]["voters"])

    first, second = cluster.mounts
    write_file(f"{first}/checkpoint", b"old")
    write_file(f"{first}/checkpoint.tmp", b"new")
    time.sleep(8)
    moved_node, *other_nodes = get_voters()
    drained_nodes, late_nodes = other_nodes[:2], other_nodes[2:]
    (cluster.cut_power if IS_CONTROL else cluster.stop_nodes)([moved_node])
    drive_path = cluster.get_drive_path(moved_node, "metadata")
    check_command("cp", "--sparse=always", drive_path, f"{drive_path}.old")
    start_node_on_other_host(cluster, moved_node)
    cluster.wait_until_healthy()
    for node in drained_nodes:
        cluster.check_admin(f"drain --node {node}")
    assert wait_until(lambda: get_voters().isdisjoint(drained_nodes), 90, 1)
    time.sleep(3)

    new_voters = list(get_voters() - {moved_node, *late_nodes})
    cluster.kill_nodes(new_voters)
    call_with_timeout(os.rename, f"{first}/checkpoint.tmp", f"{first}/checkpoint")
    cluster.kill_nodes([moved_node, *late_nodes])
    os.rename(f"{drive_path}.old", drive_path)
    cluster.start_nodes([moved_node, *new_voters])
    time.sleep(12)
    cluster.start_nodes(late_nodes)
    cluster.run_admin("wait-healthy --timeout 20")
    names = sorted(call_with_timeout(os.listdir, second))
    content = call_with_timeout(read_file, f"{second}/checkpoint")
    if (names, content) != (["checkpoint"], b"new"):
        return f"the completed rename was undone: names={names} content={content}"


run_scenario(
    check_rename, settings={"peer_boot_timeout": "3m"}, drives_per_node=1, nodes=7, shards=1
)

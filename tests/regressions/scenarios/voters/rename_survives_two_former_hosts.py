# Bug: K3
"""Two nodes run on other hosts while a third is down, and then fall back to their former hosts and
those hosts' old metadata drives. Only the other two voters know their generations, and these start
12 s late. The old log marks count as confirmed, and a completed rename is undone.

--control reboots the former hosts.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.hosts import start_node_on_other_host
from harness.scenario import IS_CONTROL, run_scenario


def check_rename(cluster):
    first, second = cluster.mounts
    write_file(f"{first}/checkpoint", b"old")
    write_file(f"{first}/checkpoint.tmp", b"new")
    time.sleep(8)
    cluster.kill_nodes([4])
    (cluster.cut_power if IS_CONTROL else cluster.stop_nodes)([0, 1])
    drive_paths = [cluster.get_drive_path(node, "metadata") for node in (0, 1)]
    for node, path in enumerate(drive_paths):
        check_command("cp", "--sparse=always", path, f"{path}.old")
        start_node_on_other_host(cluster, node)

    call_with_timeout(os.rename, f"{first}/checkpoint.tmp", f"{first}/checkpoint")
    cluster.kill_nodes([0, 1, 2, 3])
    for path in drive_paths:
        os.rename(f"{path}.old", path)
    cluster.start_nodes([0, 1, 4])
    time.sleep(12)
    cluster.start_nodes([2, 3])
    cluster.run_admin("wait-healthy --timeout 20")
    try:
        names = sorted(call_with_timeout(os.listdir, second))
    except TimeoutError:
        return "the shard stalls on its old drives"
    content = call_with_timeout(read_file, f"{second}/checkpoint")
    if (names, content) != (["checkpoint"], b"new"):
        return f"the completed rename was undone: names={names} content={content}"


run_scenario(
    check_rename, settings={"peer_boot_timeout": "20s"}, drives_per_node=1, nodes=5, shards=1
)

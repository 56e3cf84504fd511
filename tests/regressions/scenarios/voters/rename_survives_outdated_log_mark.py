# Bug: K3
"""A node that falls back to its former host takes that host's old metadata drive for current.

The former host has not rebooted, so its log mark still matches its drive. Beside two voters that
start 12 s late, a completed rename is undone.

--control reboots the former host.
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
    (cluster.cut_power if IS_CONTROL else cluster.stop_nodes)([0])
    drive_path = cluster.get_drive_path(0, "metadata")
    check_command("cp", "--sparse=always", drive_path, f"{drive_path}.old")
    start_node_on_other_host(cluster, 0)
    cluster.wait_until_healthy()

    cluster.kill_nodes([3, 4])
    call_with_timeout(os.rename, f"{first}/checkpoint.tmp", f"{first}/checkpoint")
    cluster.kill_nodes([0, 1, 2])
    os.rename(f"{drive_path}.old", drive_path)
    cluster.start_nodes([0, 3, 4])
    time.sleep(12)
    cluster.start_nodes([1, 2])
    cluster.run_admin("wait-healthy --timeout 20")
    names = sorted(call_with_timeout(os.listdir, second))
    content = call_with_timeout(read_file, f"{second}/checkpoint")
    if (names, content) != (["checkpoint"], b"new"):
        return f"the completed rename was undone: names={names} content={content}"


run_scenario(
    check_rename, settings={"peer_boot_timeout": "3m"}, drives_per_node=1, nodes=5, shards=1
)

# Bug: K223
"""`metadata recover` is interrupted after it has removed a name whose inode is lost, and is
repeated. Neither run prints that name, and `fsck` is clean, so nothing reports the lost file.

With --control, the first run is not interrupted.
"""

import os
import signal
import subprocess

from harness.calls import wait_until
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    mount = cluster.mounts[0]
    directories = create_shard_directories(mount, 2)
    cluster.check_admin("metadata copy")
    write_file(f"{mount}/{directories[1]}/temporary", b"x" * 1000)
    os.rename(f"{mount}/{directories[1]}/temporary", f"{mount}/checkpoint")
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    cluster.check_admin("metadata recover")
    arguments = ["metadata", "recover", "--accept-loss"]
    process = subprocess.Popen(
        [cluster.binary, *arguments, "--config", f"{cluster.directory}/admin.toml"],
        stdout=subprocess.PIPE,
        text=True,
    )
    assert wait_until(lambda: "checkpoint" not in os.listdir(mount), 30, 0.005)
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    output = process.communicate()[0] + cluster.check_admin(*arguments)
    if "/checkpoint" not in output + cluster.check_admin("fsck"):
        return "/checkpoint was removed, and neither recovery nor fsck printed its name"


run_scenario(check_cluster, nodes=15, mounts=1, shards=2, drives_per_node=1)

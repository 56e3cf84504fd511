# Bug: K3
"""One old metadata drive, and two voters that boot after peer_boot_timeout (10 s here), undo a
completed rename. The control boots all nodes together.
"""

import os
import subprocess
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount, drive = cluster.mounts[0], f"{cluster.directory}/nodes/0/metadata.drive"
    write_file(f"{mount}/checkpoint", b"old")
    time.sleep(1)
    cluster.kill_process("node-0")
    subprocess.run(["cp", "--sparse=always", drive, f"{drive}.old"], check=True)
    cluster.start_node(0)
    time.sleep(6)
    for node in (3, 4):
        cluster.kill_process(f"node-{node}")
    write_file(f"{mount}/checkpoint.tmp", b"new")
    os.rename(f"{mount}/checkpoint.tmp", f"{mount}/checkpoint")
    for node in range(3):
        cluster.kill_process(f"node-{node}")
    os.rename(f"{drive}.old", drive)
    for node in (0, 3, 4, 1, 2):
        time.sleep(25 * (node == 1 and not IS_CONTROL))
        cluster.start_node(node)
    cluster.run_admin("wait-healthy --timeout 30")
    path = f"{cluster.mounts[1]}/checkpoint"
    actual = read_file(path) if (outcome := get_outcome(read_file, path)) == "ok" else outcome
    if actual != b"new":
        return (
            f"with all nodes running, the fsynced and renamed checkpoint reads {actual} instead of"
            " b'new'"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=5, shards=1)

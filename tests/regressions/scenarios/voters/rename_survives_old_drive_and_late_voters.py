# Bug: K3
"""One old metadata drive and two voters that boot late undo a completed rename.

With --control, the two voters boot on time.
"""

import os
import signal
import subprocess
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_rename(cluster):
    first, second = cluster.mounts
    call_with_timeout(write_file, f"{first}/checkpoint", b"old")
    call_with_timeout(write_file, f"{first}/checkpoint.tmp", b"new")
    time.sleep(8)
    cluster.kill_nodes([3, 4])
    drive_path = cluster.get_drive_path(0, "metadata")
    cluster.send_signal("node-0", signal.SIGSTOP)
    subprocess.run(["cp", "--sparse=always", drive_path, f"{drive_path}.old"], check=True)
    cluster.send_signal("node-0", signal.SIGCONT)
    call_with_timeout(os.rename, f"{first}/checkpoint.tmp", f"{first}/checkpoint")
    log("the rename has completed on nodes 0, 1 and 2")
    cluster.kill_nodes([0, 1, 2])
    os.rename(f"{drive_path}.old", drive_path)
    cluster.start_nodes((0, 3, 4))
    time.sleep(0 if IS_CONTROL else 20)
    cluster.start_nodes((1, 2))
    cluster.run_admin("wait-healthy --timeout 20")
    names, content = (
        sorted(call_with_timeout(os.listdir, second)),
        call_with_timeout(read_file, f"{second}/checkpoint"),
    )
    log(f"names={names} content={content} fsck exit code={cluster.run_admin('fsck')[0]}")
    if (names, content) != (["checkpoint"], b"new"):
        return (
            f"the completed rename was undone: names={names} content={content}; status:"
            f" {cluster.format_status()}"
        )


run_scenario(check_rename, drives_per_node=1, nodes=5, shards=1)

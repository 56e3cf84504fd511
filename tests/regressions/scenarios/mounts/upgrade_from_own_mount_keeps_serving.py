# Bug: K688
"""`upgrade mount` must succeed or leave the old worker, also if its binary is stored on that mount.

The control runs the same file through the other mount.
"""

import os
import shutil
import signal

from harness.calls import Call
from harness.cluster import log
from harness.commands import BINARY, TIMEOUT_EXIT_STATUS
from harness.files import read_file, read_text, write_file
from harness.scenario import IS_CONTROL, run_scenario

# It exceeds the documented 60 s of an upgrade.
UPGRADE_TIMEOUT, READ_TIMEOUT = 75, 20


def find_hang(cluster, step: str) -> str | None:
    if (
        outcome := Call(read_file, f"{cluster.mounts[0]}/data").wait_for_outcome(READ_TIMEOUT)
    ) == "ok":
        return None
    wait_channels = [read_text(f"/proc/{pid}/wchan") for pid in cluster.list_pids("mount-0")]
    return (
        f"{step}, a read is {outcome} after {READ_TIMEOUT} s; the processes wait in {wait_channels}"
    )


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    shutil.copy(BINARY, f"{other_mount}/shinglefs")
    write_file(f"{other_mount}/data", b"data")
    binary = f"{other_mount if IS_CONTROL else mount}/shinglefs"
    if "WARM_CACHE" in os.environ:
        read_file(binary)
    exit_status, output = cluster.launcher.run_command(
        binary, "upgrade", "mount", mount, timeout=UPGRADE_TIMEOUT
    )
    log(f"`upgrade mount` exited with {exit_status}: {output}")
    has_ended = exit_status != TIMEOUT_EXIT_STATUS
    step = (
        "after the upgrade"
        if has_ended
        else f"`upgrade mount` ran for over {UPGRADE_TIMEOUT} s; then"
    )
    if violation := find_hang(cluster, step):
        return violation
    os.kill(cluster.get_pid("mount-0"), signal.SIGKILL)
    return find_hang(cluster, "after the upgrade and a kill of the new worker")


run_scenario(check_cluster, nodes=6, drive_size="256MiB", zone_size="4MiB", scale=1)

# Bug: K935
"""After `upgrade finalize`, `upgrade mount` with the old binary leaves a mount that serves.

$SHINGLEFS_PREVIOUS is a binary of 7321e86e, which has started the mount. It runs directly
after `finalize` has returned. With --control, it runs 5 s later.
"""

import os
import time
from unittest import SkipTest

from harness.commands import BINARY, run_command
from harness.scenario import IS_CONTROL, run_scenario

PREVIOUS_BINARY = os.environ.get("SHINGLEFS_PREVIOUS")


def check_cluster(cluster):
    if not PREVIOUS_BINARY:
        raise SkipTest("it needs SHINGLEFS_PREVIOUS")
    mount = cluster.mounts[0]
    cluster.stop_nodes(cluster.nodes)
    cluster.binary = BINARY
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_healthy()
    cluster.upgrade_mount()
    cluster.check_admin("upgrade finalize")
    time.sleep(5 * IS_CONTROL)
    print(rollback := run_command(PREVIOUS_BINARY, "upgrade", "mount", mount, timeout=5))
    time.sleep(2)
    if exit_status := run_command("timeout", "-s", "KILL", 8, "mkdir", f"{mount}/new")[0]:
        return f"the rollback has exited with {rollback[0]}, and then `mkdir` with {exit_status}"


run_scenario(check_cluster, binary=PREVIOUS_BINARY or BINARY, nodes=5, mounts=1, drive_model="none")

# Bug: K188
"""`umount` of an idle mount waits for an unreachable cluster, because it calls `stat` first.

The control adds --no-canonicalize, which omits that call.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 20


def check_cluster(cluster):
    cluster.kill_nodes(cluster.nodes)
    time.sleep(2)
    flags = "--no-canonicalize" * IS_CONTROL
    command = f"timeout {TIMEOUT_SECONDS} umount {flags} {cluster.mounts[0]}"
    exit_status, _ = cluster.launcher.run_command(command)
    if exit_status:
        return f"umount had exit_status={exit_status} with a timeout of {TIMEOUT_SECONDS} s"


run_scenario(check_cluster, nodes=5, mounts=1)

# Expected violation: ^umount is still running after \d+ s$
# Bug: K188
"""`umount` of an idle mount in another pid namespace waits for an unreachable cluster.

With --control, the mount is in the pid namespace of `umount`.
"""

import subprocess
import time

from harness.calls import wait_until
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

TIMEOUT_SECONDS = 15


def check_cluster(cluster):
    path = start_isolated_mount(cluster)
    cluster.kill_nodes(cluster.nodes)
    # The lease of the root's attributes expires.
    time.sleep(10)
    process = subprocess.Popen(["umount", path])
    if not wait_until(lambda: process.poll() is not None, TIMEOUT_SECONDS):
        return f"umount is still running after {TIMEOUT_SECONDS} s"
    assert process.returncode == 0, f"umount had exit_status={process.returncode}"


run_scenario(check_cluster, nodes=5, mounts=1)

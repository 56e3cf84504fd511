# Expected violation: ^with 10 of 12 nodes running, mkdir is pending
# Bug: K686
"""Two voters are down, a third node reboots and returns, and the shard stays without a leader.

Only two nodes are down afterwards, the cluster has had no power cut, and two of the three running
voters have never stopped.

With --control, the third node restarts its process without a reboot.
"""

import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 45


def check_reboot(cluster):
    shard = cluster.get_status()["shards"][0]
    followers = [node for node in shard["voters"] if node != shard["leader"]]
    cluster.kill_nodes(followers[:2])
    os.mkdir(f"{cluster.mounts[0]}/before_reboot")
    time.sleep(3)
    (cluster.kill_nodes if IS_CONTROL else cluster.cut_power)([followers[2]])
    time.sleep(5)
    cluster.start_node(followers[2])
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/after_reboot").wait_for_outcome(TIMEOUT)
    log(cluster.format_status()[:200])
    if outcome != "ok":
        return f"with 10 of 12 nodes running, mkdir is {outcome} after {TIMEOUT} s"


run_scenario(
    check_reboot, drives_per_node=1, drive_size="32MiB", metadata_drive_size="16MiB", shards=1
)

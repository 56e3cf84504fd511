# Expected violation: ^with 3 of 5 nodes running, mkdir is pending
# Bug: K686
"""Two of five nodes are down, and a third reboots. No node outside the group can show that it has
not returned with old drives, so the shard waits.

With --control, the third node restarts its process without a reboot.
"""

import os

from harness.calls import Call, call_with_timeout
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 20


def check_reboot(cluster):
    cluster.kill_nodes([3, 4])
    call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/before_reboot")
    (cluster.kill_nodes if IS_CONTROL else cluster.cut_power)([2])
    cluster.start_node(2)
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/after_reboot").wait_for_outcome(TIMEOUT)
    if outcome != "ok":
        return f"with 3 of 5 nodes running, mkdir is {outcome} after {TIMEOUT} s"


run_scenario(check_reboot, drives_per_node=1, nodes=5, shards=1, metadata_drive_size="16MiB")

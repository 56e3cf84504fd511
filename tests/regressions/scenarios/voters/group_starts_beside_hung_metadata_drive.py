# Bug: K251
"""A voter's host reboots while a second voter is down and the metadata drive of a third hangs.

Four voters answer polls and three have working drives, so the shard must elect a leader.
The control restarts the process without a reboot.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 40


def check_reboot(cluster):
    shard = cluster.get_status()["shards"][0]
    followers = [node for node in shard["voters"] if node != shard["leader"]]
    stopped_node, hung_node, rebooted_node = followers[:3]
    cluster.inject_fault(hung_node, "metadata", "stall:300000")
    cluster.kill_nodes([stopped_node])
    call_with_timeout(os.mknod, f"{cluster.mounts[0]}/before_reboot")
    time.sleep(3)
    (cluster.kill_nodes if IS_CONTROL else cluster.cut_power)([rebooted_node])
    cluster.start_node(rebooted_node)
    try:
        call_with_timeout(os.mknod, f"{cluster.mounts[0]}/after_reboot", timeout=TIMEOUT_SECONDS)
    except TimeoutError:
        log(cluster.run_admin("status")[1])
        return f"mknod did not return within {TIMEOUT_SECONDS} s of node {rebooted_node}'s reboot"
    log("mknod returned")
    return None


run_scenario(check_reboot, nodes=7, mounts=1, shards=1)

# Bug: K683
"""A healthy cluster does not start after a power cut that costs one node.

Two voters have lost two data drives each, one after the other, and each drive was rebuilt before
the next failed. `status` is healthy. The drives are still in the nodes' configuration files.

With --control, each of the two voters has lost one data drive.
"""

import os

from harness.calls import Call
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 45


def check_restart(cluster):
    cluster.dataset.write_tree("directory", 16, 300_000)
    voters = cluster.get_status()["shards"][0]["voters"]
    failed_drives = [(node, drive) for node in voters[:2] for drive in range(2 - IS_CONTROL)]
    for node, drive in failed_drives:
        cluster.inject_fault(node, drive, "dead")
        # Writes make the node notice the failure.
        cluster.dataset.write_tree(f"after_{node}_{drive}_", 8, 300_000)
        cluster.check_admin("scrub")
        cluster.wait_until_healthy()
    cluster.wait_until_healthy()
    cluster.check_admin("fsck")
    log("before the power cut:", cluster.format_status())
    cluster.cut_power(cluster.nodes)
    # An injected fault ends with the process, so the failed drives are made absent instead.
    for node, drive in failed_drives:
        os.unlink(cluster.get_drive_path(node, drive))
    cluster.start_nodes([node for node in cluster.nodes if node != voters[2]])
    outcome = Call(write_file, f"{cluster.mounts[0]}/file", b"data").wait_for_outcome(TIMEOUT)
    cluster.log_admin("status")
    if outcome != "ok":
        for line in cluster.read_log(f"node-{voters[0]}").splitlines():
            if "may lack" in line:
                log(line)
        return f"with 11 of 12 nodes running, a creation is {outcome} after {TIMEOUT} s"
    if bad_files := cluster.dataset.count_bad_files():
        return f"bad files: {bad_files}"


run_scenario(
    check_restart, drives_per_node=4, drive_size="16MiB", metadata_drive_size="16MiB", shards=1
)

# Bug: K124
"""Runs `metadata recover` while the three metadata drives with a shard's latest changes have a
temporary fault.

--control stops their nodes instead.
"""

import re
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    current_voters, lagging_voters = [5, 6, 7], [8, 9]
    cluster.stop_nodes(lagging_voters)
    sizes = cluster.dataset.write_files({f"file-{index}": 1000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    if IS_CONTROL:
        cluster.stop_nodes(current_voters)
    for node in [] if IS_CONTROL else current_voters:
        cluster.check_admin(f"drive-fault --node {node} --drive metadata dead")
    time.sleep(12)
    cluster.start_nodes(lagging_voters)
    time.sleep(8)
    cluster.log_admin("metadata recover --accept-loss")
    cluster.stop_nodes(current_voters)  # A restart clears the fault.
    cluster.start_nodes(current_voters)
    time.sleep(30)
    cluster.log_admin("metadata list")
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    replica_count = len(
        re.search(r"shard 0 +\w+ +(\S+)", cluster.run_admin("metadata list")[1])[1].split(",")
    )
    if bad_files or replica_count > 5:
        return (
            f"{len(bad_files)} of {len(sizes)} fsynced files are lost; shard 0 has {replica_count}"
            " replicas"
        )


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)

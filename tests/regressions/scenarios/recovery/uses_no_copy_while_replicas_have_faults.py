# Bug: K124
"""Without a displayed plan, `metadata recover --accept-loss` restores an old copy while the drives
of all current replicas have a temporary fault.

--control stops their nodes instead.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    cluster.check_admin("metadata copy")
    cluster.dataset.write_tree("directory", 20, 1000)
    cluster.stop_processes(["mount-0"])
    for node in voters:
        cluster.inject_fault(node, "metadata", "dead")
    cluster.stop_nodes(voters if IS_CONTROL else [])
    time.sleep(12)
    exit_status, _ = cluster.log_admin("metadata recover --accept-loss")
    cluster.stop_nodes(voters)  # A restart clears the fault.
    cluster.start_nodes(voters)
    cluster.start_mount()
    if bad_counts := cluster.dataset.count_bad_files():
        return f"the recovery exited with {exit_status}; reads of 20 fsynced files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)

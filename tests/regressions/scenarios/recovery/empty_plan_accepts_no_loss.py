# Bug: K28
"""`metadata recover --accept-loss` restores an old copy, although the last plan said that no group
is restored. The replicas are intact, on drives with a temporary fault, and no node has restarted.

--control displays the plan while three of the drives have failed, so that it names a replica.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    cluster.check_admin("metadata copy")
    cluster.dataset.write_tree("directory", 20, 1000)
    cluster.stop_processes(["mount-0"])
    if IS_CONTROL:
        for node in voters[:3]:
            cluster.inject_fault(node, "metadata", "dead")
        time.sleep(12)
    _, plan = cluster.log_admin("metadata recover")
    assert "from the copy" not in plan, plan
    for node in voters:
        cluster.inject_fault(node, "metadata", "dead")
    time.sleep(12)
    exit_status, _ = cluster.log_admin("metadata recover --accept-loss")
    cluster.stop_nodes(voters)  # A restart clears the fault.
    cluster.start_nodes(voters)
    cluster.start_mount()
    if bad_counts := cluster.dataset.count_bad_files():
        return f"the recovery exited with {exit_status}; reads of 20 fsynced files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)

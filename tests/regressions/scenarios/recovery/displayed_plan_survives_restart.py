# Bug: K28
"""After a restart of all nodes, `metadata recover --accept-loss` restores an old copy although the
displayed plan named a current replica.

--control restarts only the two nodes that lose their replicas after the plan.
"""

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    cluster.check_admin("metadata copy")
    cluster.dataset.write_tree("directory", 20, 1000)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(voters[:3])
    assert "from the replica" in (plan := cluster.check_admin("metadata recover")), plan
    other_nodes = [] if IS_CONTROL else set(cluster.nodes) - set(voters[3:])
    cluster.stop_nodes(other_nodes)
    cluster.start_nodes(other_nodes)
    cluster.replace_metadata_drives(voters[3:])
    if cluster.log_admin("metadata recover --accept-loss")[0] == 0:
        cluster.start_mount()
        if bad_counts := cluster.dataset.count_bad_files():
            return f"the recovery lost files that the displayed plan kept: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)

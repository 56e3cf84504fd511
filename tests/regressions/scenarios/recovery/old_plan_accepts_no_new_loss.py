# Bug: K124
"""A plan that was displayed in an earlier outage lets `--accept-loss` discard later fsynced files.

Three metadata drives fail twice. The plan of the first outage loses nothing, and is not executed.
In the second, the drives hold the only replicas with 20 new files.

--control displays no plan in the first outage.
"""

import time

from harness.scenario import IS_CONTROL, run_scenario

FAILING_VOTERS, LAGGING_VOTERS = [5, 6, 7], [8, 9]


def set_drive_faults(cluster, fault):
    for node in FAILING_VOTERS:
        cluster.inject_fault(node, "metadata", fault)


def check_cluster(cluster):
    set_drive_faults(cluster, "dead")
    time.sleep(12)
    if not IS_CONTROL:
        cluster.log_admin("metadata recover")
    # The drives return up to 10 s apart. With a quorum, the shard would replace the later voters.
    cluster.stop_nodes(LAGGING_VOTERS)
    set_drive_faults(cluster, "clear")
    time.sleep(12)
    cluster.start_nodes(LAGGING_VOTERS)
    cluster.wait_until_healthy()

    assert cluster.get_status()["shards"][0]["voters"] == FAILING_VOTERS + LAGGING_VOTERS
    cluster.stop_nodes(LAGGING_VOTERS)
    sizes = cluster.dataset.write_files({f"file-{index}": 1000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    set_drive_faults(cluster, "dead")
    time.sleep(12)
    cluster.start_nodes(LAGGING_VOTERS)
    time.sleep(4)
    cluster.log_admin("metadata recover --accept-loss")
    set_drive_faults(cluster, "clear")
    cluster.wait_until_healthy()
    cluster.start_mount()
    if bad_files := cluster.dataset.find_bad_files(sizes):
        return f"{len(bad_files)} of {len(sizes)} fsynced files are lost"


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=10, shards=1)

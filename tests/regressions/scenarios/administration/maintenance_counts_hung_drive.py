# Bug: K120
"""Puts a second node into maintenance while `status` lists a hung data drive, and stops the
permitted nodes.

--control leaves the drive working.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 8_000_000 for index in range(6)})
    cluster.check_admin("maintenance on --node 1")
    if not IS_CONTROL:
        cluster.check_admin("drive-fault --node 3 --drive 0 stall:600000")
        assert not cluster.dataset.find_bad_files(sizes)
        assert wait_until(
            lambda: "has not completed a command" in cluster.run_admin("status")[1], 30
        )
    cluster.log_admin("status")
    is_permitted = cluster.log_admin("maintenance on --node 6")[0] == 0
    cluster.stop_nodes([1, 6] if is_permitted else [1])
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return f"{len(bad_files)} of {len(sizes)} files are unreadable: {set(bad_files.values())}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1, drives_per_node=1)

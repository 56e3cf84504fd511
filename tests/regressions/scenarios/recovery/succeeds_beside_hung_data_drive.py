# Bug: K28
"""Recovers from the only surviving replica, whose node has a hung data drive with a metadata copy.

If the command fails, the operator follows its advice. --control lets no drive hang.
"""

import re
import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    listing = cluster.check_admin("metadata copy")
    voters, holders = re.search(r"shard 0 +yes +(\S+) +(\S+)", listing).groups()
    survivor = int(min(set(voters.split(",")) & set(holders.split(","))))
    sizes = cluster.dataset.write_files({f"file-{index}": 1000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives([node for node in cluster.nodes if node != survivor])
    if not IS_CONTROL:
        cluster.inject_fault(survivor, 0, "stall:600000")
    cluster.run_admin("metadata list", timeout=5)  # Starts the read that hangs.
    time.sleep(20)
    exit_status, output = cluster.log_admin("metadata recover --accept-loss", timeout=100)
    if "repeat the command" in output:
        assert wait_until(
            lambda: cluster.log_admin("metadata recover --accept-loss")[0] == 0, 150, 5
        )
    elif exit_status != 0:
        assert "name them as destroyed" in output, output
        address = cluster.get_address(survivor)
        cluster.log_admin(f"metadata recover --accept-loss --destroyed {address}", timeout=30)
    cluster.inject_fault(survivor, 0, "clear")
    cluster.start_mount()
    if bad_files := cluster.dataset.find_bad_files(sizes):
        return f"{len(bad_files)} of {len(sizes)} fsynced files are lost"


run_scenario(check_cluster, mounts=1, nodes=6, shards=1, drives_per_node=1)

# Bug: K731
"""One of five racks has 8 of 16 nodes. `maintenance on --rack` must be refused, or the files
must stay available while that rack is stopped.

--control gives that rack 7 of 15 nodes.
"""

import time

from harness.calls import Call
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

# The voters are the nodes 0 to 4 and 5 to 9, so no rack has more than two of a group.
RACKS = [0, 0, 1, 2, 3] * 2 + [4, 4] + [0] * (3 if IS_CONTROL else 4)
TIMEOUT_SECONDS = 40


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 16, MIB)
    cluster.wait_until_healthy()
    exit_status, output = cluster.log_admin("maintenance on --rack rack-0 --timeout 60")
    if exit_status != 0:
        assert not IS_CONTROL and "voters" not in output, output
        return None
    cluster.stop_nodes([node for node, rack in enumerate(RACKS) if rack == 0])
    time.sleep(10)  # A node serves for 8 s after its last confirmation.
    call = Call(write_file, f"{cluster.mounts[0]}/new", b"data")
    outcome = call.wait_for_outcome(TIMEOUT_SECONDS)
    log(cluster.run_admin("status", timeout=20))
    if outcome != "ok":
        return f"with the rack in maintenance stopped, a write is {outcome} after 40 s"


run_scenario(check_cluster, nodes=len(RACKS), mounts=1, shards=1, racks=RACKS)

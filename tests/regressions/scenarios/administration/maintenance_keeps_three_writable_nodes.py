# Bug: K737
"""The only data drives of two of five nodes are drained. `maintenance on` of a third node must be
refused, or writes must continue during it.

--control drains one drive.
"""

import re

from harness.calls import Call
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 30


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 4, MIB)
    drives = re.findall(r"^\d+ +([0-9a-f]{16})", cluster.check_admin("list-drives"), re.M)
    for drive in drives[: 1 if IS_CONTROL else 2]:
        if cluster.log_admin(f"drain --drive {drive} --wait")[0] != 0:
            return None
    cluster.wait_until_healthy()
    if cluster.log_admin("maintenance on --node 4 --timeout 30")[0] != 0:
        assert not IS_CONTROL
        return None
    cluster.stop_nodes([4])
    outcome = Call(write_file, f"{cluster.mounts[0]}/new", b"data").wait_for_outcome(
        TIMEOUT_SECONDS
    )
    if outcome != "ok":
        return f"a write is {outcome} after {TIMEOUT_SECONDS} s: {cluster.format_status()}"


run_scenario(check_cluster, nodes=5, mounts=1, shards=1, drives_per_node=1)

# Bug: K168
"""`scrub` does not verify the zone header of a metadata copy. It reports nothing, and the copy
is gone after the next restart of its node.

--control damages the following block instead.
"""

import re

from harness.scenario import IS_CONTROL, run_scenario


def list_holders(cluster):
    return re.search(r"shard 0 +yes +\S+ +(\S+)", cluster.check_admin("metadata list"))[1].split(
        ","
    )


def check_cluster(cluster):
    cluster.check_admin("metadata copy")
    node = list_holders(cluster)[0]
    for zone in range(1, 16):
        cluster.inject_fault(node, 0, f"bit-flip:{zone}:{int(IS_CONTROL)}:3")
    output = cluster.check_admin("scrub --wait")
    cluster.stop_nodes([node])
    cluster.start_node(node)
    cluster.wait_until_healthy()
    if node not in (holders := list_holders(cluster)):
        return f"only nodes {holders} have a copy after a scrub that printed {output!r}"


run_scenario(check_cluster, drive_size="16MiB", drives_per_node=1, mounts=1, nodes=8, shards=1)

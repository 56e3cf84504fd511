# Bug: K730
"""`drain --wait` succeeds although its moves fill a node that holds a metadata copy.

That node has lost one of its two drives, and is the only destination of most columns. The drained
node has no copy. `--control` purges the trash first.
"""

import os
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def list_sources(cluster) -> tuple[set[int], set[int]]:
    """Return the nodes with a replica, and those with a copy, of any group."""
    rows = [line.split() for line in cluster.check_admin("metadata copy").splitlines()[1:]]
    lists = [[field for field in row if "," in field] for row in rows]
    return tuple(
        {int(node) for fields in lists for node in fields[index].split(",")} for index in (0, 1)
    )


def check_cluster(cluster) -> str | None:
    replica_nodes, copy_nodes = list_sources(cluster)
    print(f"{replica_nodes=} {copy_nodes=}")
    full_node = min(copy_nodes & replica_nodes)
    drained_node = min(cluster.nodes, key=lambda node: (node in copy_nodes, node in replica_nodes))
    cluster.inject_fault(full_node, 0, "dead")
    cluster.dataset.write_tree("kept", 8, MIB)
    time.sleep(5)
    file_count = int(0.65 * cluster.get_status()["capacity_bytes"] / (4 * MIB))
    names = cluster.dataset.write_tree("deleted", file_count, 4 * MIB)
    cluster.wait_until_healthy()
    for name in names:
        os.unlink(cluster.dataset.get_path(name))
    time.sleep(3)
    if IS_CONTROL:
        cluster.check_admin("trash purge")
    exit_status, output = cluster.log_admin(f"drain --node {drained_node} --wait", timeout=180)
    return f"`drain --wait` failed: {output.splitlines()[-1]}" if exit_status else None


run_scenario(check_cluster, mounts=1, nodes=11, shards=1, drive_size="64MiB")

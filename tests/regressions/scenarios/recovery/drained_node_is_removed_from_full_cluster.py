# Bug: K730
"""`remove` of a drained node succeeds although the cluster has filled up after `drain --wait`.

That drain has already replaced the metadata copies. `--control` does not fill the cluster.
"""

import itertools
import os

from harness.calls import get_outcome, wait_until
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

NODE, TIMEOUT = 7, 30


def fill_mount(mount):
    for index in itertools.count():
        write_file(f"{mount}/file-{index}", os.urandom(4 * MIB))


def check_cluster(cluster):
    cluster.dataset.write_tree("data", 10, MIB)
    cluster.check_admin(f"drain --node {NODE} --wait")
    if not IS_CONTROL:
        assert get_outcome(fill_mount, cluster.mounts[0]) == "ENOSPC"
    cluster.stop_nodes([NODE])
    results = []

    def remove_node():
        results.append(cluster.run_admin(f"remove --node {NODE}"))
        return results[-1][0] == 0

    if not wait_until(remove_node, TIMEOUT, 2):
        return f"`remove` failed {len(results)} times in {TIMEOUT} s: {results[-1][1]}"


run_scenario(
    check_cluster,
    nodes=8,
    mounts=1,
    shards=1,
    drives_per_node=1,
    drive_size="48MiB",
    drive_model="none",
)

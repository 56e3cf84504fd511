# Bug: K32
"""Data fills the smaller of unequal racks, so the loss of the largest would lose data. `status` and
`fsck` must say so, and pass again after a deletion. The racks are assigned after the writes,
because no write exceeds the rack limit.

--control fills only a third of the capacity.
"""

import collections
import os
import time

from harness.calls import wait_until
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [0, 1, 2, 3, 4] * 2 + [0] * 4


def count_violations(cluster):
    return sum(
        max(collections.Counter(RACKS[column.node] for column in columns).values()) > 2
        for columns in cluster.list_segments().values()
    )


def assign_racks(cluster):
    cluster.stop_nodes(cluster.nodes)
    for node, rack in enumerate(RACKS):
        cluster.edit_config(node, r"^address = ", f'rack = "rack-{rack}"\n\\g<0>')
    cluster.start_nodes(cluster.nodes)

    def are_racks_known():
        status = cluster.get_status()
        return all(node["rack"] and node["liveness"] == "up" for node in status["nodes"])

    assert wait_until(are_racks_known, 60)


def check_cluster(cluster):
    names = [f"file-{index}" for index in range(20 if IS_CONTROL else 64)]
    for name in names:
        cluster.dataset.write_files({name: 8 * MIB})
    assign_racks(cluster)
    if violation_count := count_violations(cluster):
        time.sleep(2)
        if cluster.get_status()["health"] == "healthy" or not cluster.run_admin("fsck")[0]:
            return f"{violation_count} segments exceed the rack limit: {cluster.format_status()}"
    for name in names[:-8]:
        os.unlink(cluster.dataset.get_path(name))
        del cluster.dataset.sizes[name]
    cluster.wait_until_healthy()
    if violation_count := count_violations(cluster):
        return f"{violation_count} segments of a healthy cluster exceed the rack limit"


run_scenario(
    check_cluster,
    drive_size="64MiB",
    drives_per_node=1,
    mounts=1,
    nodes=len(RACKS),
    shards=1,
)

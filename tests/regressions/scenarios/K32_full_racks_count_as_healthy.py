"""Data fills the smaller of unequal racks, so the loss of the largest would lose data. `status` and
`fsck` must say so, and pass again after a deletion.

--control fills only a third of the capacity.
"""

import collections
import os
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [0, 1, 2, 3, 4] * 2 + [0] * 4


def count_violations(cluster):
    return sum(
        max(collections.Counter(RACKS[column.node] for column in columns).values()) > 2
        for columns in cluster.list_segments().values()
    )


def check_cluster(cluster):
    names = [f"file-{index}" for index in range(20 if IS_CONTROL else 64)]
    for name in names:
        cluster.dataset.write_files({name: 8 * MIB})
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
    racks=RACKS,
)

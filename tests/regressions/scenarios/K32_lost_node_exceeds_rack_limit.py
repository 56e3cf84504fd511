# Expected: failure
"""One node of five racks of three is lost. Once data fills the rest of its rack, segments have
over two columns in another rack.

--control fills only a third of the capacity.
"""

import collections
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [0, 1, 2, 3, 4] * 3


def check_cluster(cluster):
    cluster.kill_nodes([len(RACKS) - 1])
    time.sleep(15)
    for index in range(20 if IS_CONTROL else 70):
        cluster.dataset.write_files({f"file-{index}": 8 * MIB})
    violation_count = sum(
        max(collections.Counter(RACKS[column.node] for column in columns).values()) > 2
        for columns in cluster.list_segments().values()
    )
    return violation_count and f"{violation_count} segments exceed the rack limit"


run_scenario(
    check_cluster,
    drive_size="64MiB",
    drives_per_node=1,
    mounts=1,
    node_grace_period="5s",
    nodes=len(RACKS),
    shards=1,
    racks=RACKS,
)

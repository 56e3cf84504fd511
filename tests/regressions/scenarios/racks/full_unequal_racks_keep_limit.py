# Bug: K32
"""Once data fills the smaller of unequal racks, segments have over two columns in the largest one.

--control fills only a third of the capacity.
"""

import collections

from harness.calls import get_outcome
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [0, 1, 2, 3, 4] * 2 + [0, 0]


def check_cluster(cluster):
    for index in range(20 if IS_CONTROL else 64):
        if (
            outcome := get_outcome(cluster.dataset.write_files, {f"file-{index}": 8 * MIB})
        ) != "ok":
            assert outcome == "ENOSPC", outcome
            break
    segments = cluster.list_segments().values()
    rack_counts = [
        collections.Counter(RACKS[column.node] for column in columns) for columns in segments
    ]
    if violation_count := sum(max(counts.values()) > 2 for counts in rack_counts):
        return (
            f"{violation_count} of {len(segments)} segments have over two columns in one rack:"
            f" {cluster.format_status()}"
        )


run_scenario(check_cluster, drive_size="64MiB", drives_per_node=1, mounts=1, shards=1, racks=RACKS)

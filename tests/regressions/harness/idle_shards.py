"""Fills one shard of a small cluster whose other shards each hold one open segment."""

import os
import time

from harness.calls import get_outcome, wait_until
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, FILL_FRACTION, SEGMENT_BYTES = 12, 0.75, 8 * MIB
# The capacity that a segment of three columns takes.
NARROW_SEGMENT_BYTES = 0.3 * SEGMENT_BYTES


def check_fill(cluster, are_files_removed):
    names = create_shard_directories(cluster.mounts[0], SHARD_COUNT)
    paths = [f"{cluster.mounts[0]}/{names[shard]}/file" for shard in range(SHARD_COUNT)]
    if not IS_CONTROL:
        for path in paths[1:]:
            write_file(path, b"x")

        def are_files_converted():
            return cluster.get_status()["cleaner_bytes_written"] >= SHARD_COUNT - 1

        # Each file moves from a staging segment to an open one of full width.
        assert wait_until(are_files_converted, 90, 1)
        time.sleep(5)
        for path in paths[1:] if are_files_removed else ():
            os.unlink(path)
    data, capacity_bytes = os.urandom(2 * MIB), cluster.get_status()["capacity_bytes"]
    expected_bytes = FILL_FRACTION * capacity_bytes
    if not (IS_CONTROL or are_files_removed):
        status = os.statvfs(cluster.mounts[0])
        # The other shards keep one narrow segment each, and `statfs` is exact to one segment.
        expected_bytes = max(
            expected_bytes - (SHARD_COUNT - 1) * NARROW_SEGMENT_BYTES,
            status.f_bavail * status.f_frsize - SEGMENT_BYTES,
        )
    for index in range(int(expected_bytes / len(data))):
        if (outcome := get_outcome(write_file, f"{paths[0]}-{index}", data)) != "ok":
            return f"{outcome} at {index * len(data)} of {expected_bytes:.0f} bytes"


def run_fill_scenario(are_files_removed):
    run_scenario(
        lambda cluster: check_fill(cluster, are_files_removed),
        mounts=1,
        nodes=10,
        drives_per_node=1,
        drive_size="32MiB",
        shards=SHARD_COUNT,
    )

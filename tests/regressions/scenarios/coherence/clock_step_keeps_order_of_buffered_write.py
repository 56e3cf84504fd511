# Bug: K338
"""One mount buffers a write, and a second one overwrites the range and calls fsync. If either wall
clock steps meanwhile, the first mount's commit silently replaces those later bytes.

With --control, the clock does not step.
"""

import os
import time

from harness.calls import get_outcome
from harness.clock_steps import restart_with_clock_offset
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

STEP_SECONDS = 0 if IS_CONTROL else 2
# The mount that buffers, the count of writes before the step of mount 1, and its new offset.
CASES = [(0, 1, 0), (0, 2, STEP_SECONDS), (1, 2, 0), (1, 0, STEP_SECONDS)]
# It exceeds the interval of the keep-alives, which report a mount's clock.
ROUND_INTERVAL_SECONDS = 4


def check_cluster(cluster):
    set_clock_offset = restart_with_clock_offset(cluster, 1, STEP_SECONDS)
    violations = []
    for index, (mount_index, write_count, offset_seconds) in enumerate(CASES):
        paths = [f"{mount}/file{index}" for mount in cluster.mounts]
        path, other_path = paths[mount_index], paths[1 - mount_index]
        write_file(other_path, b"...")
        descriptor = os.open(path, os.O_WRONLY)
        other_descriptor = os.open(other_path, os.O_WRONLY)
        time.sleep(ROUND_INTERVAL_SECONDS)
        if write_count == 0:
            set_clock_offset(offset_seconds)
        os.write(descriptor, b"old")
        time.sleep(0.3)
        if write_count == 1:
            set_clock_offset(offset_seconds)
        os.write(other_descriptor, b"new")
        os.fsync(other_descriptor)
        if write_count == 2:
            set_clock_offset(offset_seconds)
            # A close causes a keep-alive.
            write_file(f"{paths[1]}.empty", b"")
            time.sleep(0.2)
        outcome = get_outcome(os.close, descriptor)
        if (content := read_file(other_path)) != b"new":
            violations.append(f"file{index} holds {content}, and the close returned {outcome}")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)

# Bug: K338
"""Seconds after a step of a wall clock, two mounts write one range in turn, and call fsync in the
same order. The file keeps the earlier bytes, although the later write also committed later.

With --control, the clock does not step.
"""

import os
import time

from harness.clock_steps import restart_with_clock_offset
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

STEP_SECONDS = 0 if IS_CONTROL else 2
# It exceeds the interval of the keep-alives, which report a mount's clock.
REPORT_SECONDS, DURATION_SECONDS = 4, 18


def check_cluster(cluster):
    set_clock_offset = restart_with_clock_offset(cluster, 1, STEP_SECONDS)
    violations = []
    for offset_seconds in (0, STEP_SECONDS):
        write_file(f"{cluster.mounts[1]}/session", b"")
        time.sleep(REPORT_SECONDS)
        set_clock_offset(offset_seconds)
        step_time = time.monotonic()
        time.sleep(REPORT_SECONDS)
        index, failure_times = 0, []
        while (elapsed := time.monotonic() - step_time) < DURATION_SECONDS:
            index += 1
            paths = [f"{mount}/{offset_seconds}-{index}" for mount in cluster.mounts]
            write_file(paths[0], b"...")
            first, second = (os.open(paths[(index + i) % 2], os.O_WRONLY) for i in (0, 1))
            os.write(first, b"old")
            time.sleep(0.3)
            os.write(second, b"new")
            for descriptor in (first, second):
                os.fsync(descriptor)
                os.close(descriptor)
            if read_file(paths[0]) != b"new":
                failure_times.append(round(elapsed, 1))
        if failure_times:
            violations.append(
                f"{len(failure_times)} of {index} files hold the earlier write,"
                f" {failure_times[0]} to {failure_times[-1]} s after the step"
            )
    return violations


run_scenario(check_cluster, nodes=5, shards=1)

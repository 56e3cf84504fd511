# Bug: K74
"""While a mount truncates a file, `stat` there returns the old size after another mount has seen
the new one.

With --control, a third mount truncates.
"""

import multiprocessing
import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

DURATION = 30


def extend_file(path, deadline):
    for size in range(1, 1_000_000):
        os.truncate(path, size)
        if time.monotonic() > deadline:
            break
    os._exit(0)


def compare_sizes(first_path, second_path, deadline):
    """Return the number of comparisons, of decreases, and of decreases with an equal
    change time.
    """
    comparison_count = decrease_count = mixed_count = 0
    while time.monotonic() < deadline and comparison_count < 5_000_000:
        earlier, later = os.stat(first_path), os.stat(second_path)
        comparison_count += 1
        decrease_count += later.st_size < earlier.st_size
        mixed_count += later.st_size < earlier.st_size and later.st_ctime_ns == earlier.st_ctime_ns
    return comparison_count, decrease_count, mixed_count


def check_sizes(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    call_with_timeout(write_file, paths[0], b"")
    deadline = time.monotonic() + DURATION
    writer = multiprocessing.get_context("fork").Process(
        target=extend_file, args=(paths[2 if IS_CONTROL else 0], deadline), daemon=True
    )
    writer.start()
    os.setpriority(os.PRIO_PROCESS, writer.pid, 19)
    comparison_count, decrease_count, mixed_count = call_with_timeout(
        compare_sizes, paths[1], paths[0], deadline, timeout=DURATION + 30
    )
    log(
        f"comparison_count={comparison_count} decrease_count={decrease_count} load average"
        f" {os.getloadavg()[0]:.0f}"
    )
    if decrease_count:
        return (
            f"the size of a growing file decreased in {decrease_count} of {comparison_count}"
            f" comparisons; {mixed_count} had the new change time"
        )


run_scenario(check_sizes, drives_per_node=1, nodes=5, shards=1, mounts=3)

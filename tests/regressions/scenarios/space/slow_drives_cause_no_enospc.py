# Possible violation: ^no overwrite has completed for \d+ s$
# Bug: K232
"""At 86% full, two of ten drives become 100 times slower while files are overwritten in place.
The live bytes do not grow, so no write may fail with ENOSPC, however slow the cleaner is. `status`
names the drives as the cause of the wait, and the writes continue once those have recovered.

--control leaves the drives at their normal speed.
"""

import itertools
import random
import threading
import time

from harness.calls import get_outcome, start_thread, wait_until
from harness.cluster import log
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, WRITER_COUNT, FAULT_SECONDS = 2 * MIB, 4, 150
MAX_STALL_SECONDS = 30


def check_cluster(cluster):
    file_count = int(0.86 * cluster.get_status()["capacity_bytes"] / FILE_BYTES)
    names = cluster.dataset.write_tree("d", file_count, FILE_BYTES, thread_count=16)
    errors, success_times, has_failed = [], [], threading.Event()

    def overwrite_files(index):
        while True:
            name = random.choice(names[index::WRITER_COUNT])
            path, data = cluster.dataset.get_path(name), generate_bytes(name, FILE_BYTES)
            if (outcome := get_outcome(write_file, path, data, 0)) == "ok":
                success_times.append(time.monotonic())
            else:
                errors.append(outcome)
                has_failed.set()
            time.sleep(0.2)

    for index in range(WRITER_COUNT):
        start_thread(overwrite_files, index)
    time.sleep(20)
    assert not errors, errors
    for node in () if IS_CONTROL else (0, 1):
        cluster.inject_fault(node, 0, "slow:100")
    start_time = time.monotonic()
    has_failed.wait(FAULT_SECONDS)
    times = sorted(
        [start_time, *(max(start_time, value) for value in success_times), time.monotonic()]
    )
    stall_seconds = max(end - start for start, end in itertools.pairwise(times))
    log("overwrites at", [round(value - start_time) for value in success_times[-25:]])
    if errors:
        cluster.log_admin("status")
        return f"{errors[0]} after {time.monotonic() - start_time:.0f} s at 86% full"
    if not IS_CONTROL:
        if not wait_until(lambda: "depends on slow drives" in cluster.format_status(), 30):
            return f"the cause of the wait is not named: {cluster.format_status()}"
        for node in (0, 1):
            cluster.inject_fault(node, 0, "slow:1")
    expected_count = len(success_times) + 5 * WRITER_COUNT
    if not wait_until(lambda: len(success_times) >= expected_count, 90) or errors:
        return f"the writes have not recovered: errors={errors}, {cluster.format_status()}"
    if stall_seconds > MAX_STALL_SECONDS:
        return f"no overwrite has completed for {stall_seconds:.0f} s"


run_scenario(
    check_cluster,
    timeout=450,
    nodes=10,
    mounts=1,
    drives_per_node=1,
    drive_size="256MiB",
    zone_size="4MiB",
    drive_model="hdd",
)

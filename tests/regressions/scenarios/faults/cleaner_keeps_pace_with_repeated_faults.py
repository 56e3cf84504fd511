# Possible violation: ^checkpoints took
# Bug: K22
"""At 85% full, two nodes are killed during every second checkpoint, and restarted after it. The
cleaner falls behind, so the checkpoints without a fault slow down too.

--control kills no node.
"""

import os
import random
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RANK_COUNT, RANK_BYTES, MAX_SLOWDOWN = 16, 3 * MIB, 2


def check_cluster(cluster):
    dataset = cluster.dataset
    capacity_bytes = cluster.get_status()["capacity_bytes"]
    names = dataset.write_tree("corpus", int(0.93 * capacity_bytes / MIB), MIB, thread_count=32)
    # The free space is then garbage in all segments, as on an aged cluster.
    for name in random.Random(0).sample(names, len(names) // 8):
        os.unlink(dataset.get_path(name))
    time.sleep(20)

    def measure_checkpoint(killed_nodes=()):
        time.sleep(2)
        start_time = time.monotonic()
        future = start_thread(dataset.write_tree, "rank", RANK_COUNT, RANK_BYTES, 120, RANK_COUNT)
        time.sleep(0.2)
        cluster.kill_nodes(killed_nodes)
        names = future.result()
        duration = time.monotonic() - start_time
        cluster.start_nodes(killed_nodes)
        for name in names:
            os.unlink(dataset.get_path(name))
        return round(duration, 1)

    # The first checkpoints wait for the cleaner without any fault.
    base_durations, durations = [measure_checkpoint() for _ in range(10)][-3:], []
    for index in range(6):
        measure_checkpoint(() if IS_CONTROL else (index, index + 4))
        durations.append(measure_checkpoint())
    log(message := f"{base_durations} s before the faults, and {durations} s between them")
    if max(durations) > MAX_SLOWDOWN * max(base_durations):
        return f"checkpoints took {message}"


run_scenario(check_cluster, drive_size="64MiB", drive_model="hdd", mounts=1)

# Bug: K18
"""On a cluster that writers keep full, half of one drive's zones (2.1% of the capacity; the reserve
is 4.8%) go offline. Segments are still degraded after 200 s. The control deletes a fifth of the
files and stops writing.
"""

import concurrent.futures
import itertools
import os
import random
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    data, paths, numbers, is_full = os.urandom(MIB), [], itertools.count(), threading.Event()
    for index in range(16):
        os.mkdir(f"{cluster.mounts[0]}/d{index}")

    def keep_cluster_full():
        while not (IS_CONTROL and is_full.is_set()):
            number = next(numbers)
            path = f"{cluster.mounts[number % 2]}/d{number // 2 % 16}/{number}"
            if (
                get_outcome(
                    write_file,
                    path,
                    data[: random.choice([5000, 200_000, MIB]) if is_full.is_set() else MIB],
                )
                == "ok"
            ):
                paths.append(path)
                continue
            is_full.set()
            get_outcome(os.unlink, path)
            time.sleep(1)
            if random.random() < 0.25:
                os.unlink(paths.pop(random.randrange(len(paths) - 4)))

    futures = [start_thread(keep_cluster_full) for _ in range(4)]
    assert is_full.wait(90), "the cluster did not fill within 90 s"
    if IS_CONTROL:
        concurrent.futures.wait(futures)
        for path in paths[::5]:
            os.unlink(path)
    cluster.check_admin("drive-fault --node 3 --drive 0 dead-head:1:2")
    cluster.run_admin("scrub")
    deadline = time.monotonic() + 30
    while not cluster.get_status().get("degraded_segment_count"):
        assert time.monotonic() < deadline, "the offline zones were not detected within 30 s"
        time.sleep(0.1)
    deadline = time.monotonic() + 200
    while (status := cluster.get_status()).get("degraded_segment_count") != 0:
        summary = {
            key: status.get(key)
            for key in (
                "degraded_segment_count",
                "pending_repair_bytes",
                "empty_zone_count",
                "available_bytes",
            )
        }
        log(summary)
        if time.monotonic() > deadline:
            return f"the rebuild is incomplete after 200 s: {summary}"
        time.sleep(10)


run_scenario(check_cluster, drive_size="64MiB")

# Bug: K65
"""Two mounts rename one name at once on a healthy cluster, and both calls succeed. The cases: the
file has a second hard link; it is a FIFO; it is a plain file whose target exists and is polled. The
control has none of these.
"""

import collections
import multiprocessing
import os
import random
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 400


def run_claimant(directory, barrier, results):
    for index in range(ROUND_COUNT):
        barrier.wait()
        time.sleep(random.random() * 0.003)
        results.put(
            get_outcome(os.rename, f"{directory}/queued/{index}", f"{directory}/claimed/{index}")
        )


def run_poller(directory, round_index):
    while True:
        get_outcome(os.stat, f"{directory}/claimed/{round_index.value}")


def count_double_wins(cluster, case):
    directories = [f"{mount}/{case}" for mount in cluster.mounts]
    for name in ("queued", "claimed", "links"):
        os.makedirs(f"{directories[2]}/{name}")
    barrier, results, round_index = (
        multiprocessing.Barrier(3),
        multiprocessing.SimpleQueue(),
        multiprocessing.RawValue("i"),
    )
    processes = [
        multiprocessing.Process(target=run_claimant, args=(directory, barrier, results))
        for directory in directories[:2]
    ]
    if case == "polled_target":
        processes += [
            multiprocessing.Process(target=run_poller, args=(directory, round_index))
            for directory in directories[:2]
        ]
    for process in processes:
        process.start()
    counts = collections.Counter()
    for index in range(ROUND_COUNT):
        source = f"{directories[2]}/queued/{index}"
        os.mkfifo(source) if case == "fifo" else write_file(source, b"job")
        if case == "hard_link":
            os.link(source, f"{directories[2]}/links/{index}")
        if case.endswith("target"):
            write_file(f"{directories[2]}/claimed/{index}", b"previous job")
        round_index.value = index
        time.sleep(0.003)
        barrier.wait()
        counts[tuple(sorted([results.get(), results.get()]))] += 1
    for process in processes:
        process.kill()
    log(case, dict(counts))
    return counts["ok", "ok"]


def check_cluster(cluster):
    counts = {
        case: count_double_wins(cluster, case)
        for case in (
            ["plain", "existing_target"] if IS_CONTROL else ["hard_link", "fifo", "polled_target"]
        )
    }
    if any(counts.values()):
        return f"both renames of one name succeeded, in {ROUND_COUNT} rounds each: {counts}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5, mounts=3)

# Bug: K280
"""`link` of a file that always exists fails with ENOENT after its mount was paused during the
removal of another link. A writer makes the kernel ignore the link counts of its lookups.

With --control, the mount is not paused.
"""

import collections
import multiprocessing
import os
import signal
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RUN_SECONDS = 4, 0.15
PAUSE_SECONDS = [0.6] * 20 + [2.2] * 3 + [5.2] * 3


def overwrite_file(path, deadline):
    descriptor = os.open(path, os.O_WRONLY)
    while time.monotonic() < deadline:
        os.pwrite(descriptor, b"content", 0)
        time.sleep(0.0001)


def count_outcomes(directory, other_directory, deadline):
    counts = collections.Counter()
    while time.monotonic() < deadline:
        os.link(f"{other_directory}/file", f"{other_directory}/link")
        os.unlink(f"{directory}/link")
        counts[outcome := get_outcome(os.link, f"{directory}/file", f"{directory}/copy")] += 1
        if outcome == "ok":
            os.unlink(f"{directory}/copy")
    return counts


def check_cluster(cluster):
    deadline = time.monotonic() + sum(RUN_SECONDS + seconds for seconds in PAUSE_SECONDS)
    arguments = []
    for index in range(FILE_COUNT):
        directories = [f"{mount}/directory-{index}" for mount in cluster.mounts]
        os.mkdir(directories[0])
        write_file(path := f"{directories[0]}/file", b"content")
        multiprocessing.Process(target=overwrite_file, args=(path, deadline)).start()
        arguments.append((*directories, deadline))
    with multiprocessing.Pool(FILE_COUNT) as pool:
        results = pool.starmap_async(count_outcomes, arguments, 1)
        for seconds in [] if IS_CONTROL else PAUSE_SECONDS:
            time.sleep(RUN_SECONDS)
            cluster.send_signal("mount-0", signal.SIGSTOP)
            time.sleep(seconds)
            cluster.send_signal("mount-0", signal.SIGCONT)
        counts = sum(results.get(), collections.Counter())
    log(dict(counts))
    return [f"link returned {key} {count} times" for key, count in counts.items() if key != "ok"]


run_scenario(check_cluster, nodes=5)

# Bug: K149
"""On one mount, `link` of a file that always exists fails with ENOENT while other processes remove
their own links to it in other directories, and one calls `stat`.

With --control, the file has further permanent links.
"""

import collections
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

DURATION_SECONDS, LINKER_COUNT, READER_COUNT = 15, 4, 1


def count_outcomes(path, index, deadline):
    counts = collections.Counter()
    os.mkdir(f"{path}-{index}")
    while time.monotonic() < deadline:
        if index >= LINKER_COUNT:
            counts["stat", "ok" if os.stat(path).st_nlink else "st_nlink=0"] += 1
            continue
        counts["link", outcome := get_outcome(os.link, path, f"{path}-{index}/link")] += 1
        if outcome == "ok":
            counts["unlink", get_outcome(os.unlink, f"{path}-{index}/link")] += 1
    return counts


def check_cluster(cluster):
    write_file(path := f"{cluster.mounts[0]}/file", b"content")
    for index in range(3 if IS_CONTROL else 0):
        os.link(path, f"{path}-permanent-{index}")
    deadline = time.monotonic() + DURATION_SECONDS
    arguments = [(path, index, deadline) for index in range(LINKER_COUNT + READER_COUNT)]
    with multiprocessing.Pool(len(arguments)) as pool:
        counts = sum(pool.starmap(count_outcomes, arguments, 1), collections.Counter())
    log(dict(counts))
    return [
        f"{call} returned {outcome} {count} times"
        for (call, outcome), count in counts.items()
        if outcome != "ok"
    ]


run_scenario(check_cluster, nodes=5)

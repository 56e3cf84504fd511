# Bug: K149
"""On two mounts, `link` of a file that always exists fails with ENOENT while other processes remove
or replace their own links to it.
"""

import collections
import multiprocessing
import os
import random
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import run_scenario

DURATION_SECONDS, ROLES = 15, ["unlink", "rename", "stat", "stat"]


def count_outcomes(path, index, role, deadline):
    counts, link_path = collections.Counter(), f"{path}-{index}/link"
    os.mkdir(f"{path}-{index}")
    while time.monotonic() < deadline:
        if role == "stat":
            counts["stat", "ok" if os.stat(path).st_nlink else "st_nlink=0"] += 1
            continue
        time.sleep(random.random() * 0.05)
        counts["link", outcome := get_outcome(os.link, path, link_path)] += 1
        if outcome == "ok":
            if role == "rename":
                write_file(f"{link_path}.new", b"")
                os.rename(f"{link_path}.new", link_path)
            os.unlink(link_path)
    return counts


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/file", b"content")
    deadline = time.monotonic() + DURATION_SECONDS
    workers = [(f"{mount}/file", role) for mount in cluster.mounts for role in ROLES]
    arguments = [(path, index, role, deadline) for index, (path, role) in enumerate(workers)]
    with multiprocessing.Pool(len(arguments)) as pool:
        counts = sum(pool.starmap(count_outcomes, arguments, 1), collections.Counter())
    log(dict(counts))
    violations = [f"{key}: {count} times" for key, count in counts.items() if key[1] != "ok"]
    for mount in cluster.mounts:
        if (link_count := os.stat(f"{mount}/file").st_nlink) != 1:
            violations.append(f"st_nlink is {link_count}, expected 1")
    return violations


run_scenario(check_cluster, nodes=5)

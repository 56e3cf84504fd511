# Bug: K15
"""While `quota set` counts a tree, renames inside that tree fail with EXDEV. The control sets the
quota beforehand.
"""

import collections
import os
import time

from harness.calls import get_outcome, start_thread
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    outcomes = collections.Counter()
    for index in range(4):
        tree = f"{cluster.mounts[0]}/team{index}"
        paths = [f"{tree}/file", f"{tree}{'/d' * 40}/file"]
        os.makedirs(os.path.dirname(paths[1]))
        write_file(paths[0], b"content")
        future = start_thread(cluster.run_admin, f"quota set --path {tree} --bytes 1GiB")
        if IS_CONTROL:
            future.result()
        deadline = time.monotonic() + 1
        while not future.done() or time.monotonic() < deadline:
            outcomes[outcome := get_outcome(os.rename, *paths)] += 1
            if outcome == "ok":
                paths.reverse()
        assert future.result()[0] == 0, future.result()
    if set(outcomes) != {"ok"}:
        return f"renames inside one tree: {dict(outcomes)}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

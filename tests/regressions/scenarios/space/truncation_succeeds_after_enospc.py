# Bug: K41
"""A log fills the cluster, and its writer gets ENOSPC and closes it. While a reader such as `tail
-f` has the log open, that mount cannot truncate it, and new descriptors get ENOSPC even on an empty
cluster. The control has no reader.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    paths, problems = [f"{mount}/log" for mount in cluster.mounts], []
    writer = os.open(paths[0], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    if not IS_CONTROL:
        os.open(paths[0], os.O_RDONLY)
    for _ in range(2000):
        if (outcome := get_outcome(write_all, writer, b"x" * 500_000)) != "ok":
            break
    assert outcome == "ENOSPC", outcome
    log("close of the writer:", get_outcome(os.close, writer))
    time.sleep(2)
    if (outcome := get_outcome(os.truncate, paths[0], 0)) != "ok":
        problems.append(f"truncation to 0 failed with {outcome}")
    os.truncate(paths[1], 0)
    time.sleep(8)
    write_file(f"{cluster.mounts[0]}/other", b"record")
    if (outcome := get_outcome(write_file, paths[0], b"record", os.O_APPEND)) != "ok":
        statistics = os.statvfs(paths[0])
        problems.append(
            f"an append through a new descriptor failed with {outcome} at"
            f" {1 - statistics.f_bfree / statistics.f_blocks:.0%} full"
        )
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="48MiB", nodes=5)

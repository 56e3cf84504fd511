# Bug: K151
"""A job recreates a directory during `rm -rf`, so the user repeats it. `trash restore` then
restores only the second, nearly empty directory. It does not name the first, and exits with 0.

--control lets the job create a directory with another name.
"""

import os
import time

from harness.commands import check_command
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"run/checkpoints/rank{index}": 100_000 for index in range(20)})
    path = cluster.dataset.get_path("run")
    check_command(f"rm -rf {path}/*")
    os.makedirs(f"{path}/{'logs' if IS_CONTROL else 'checkpoints'}/step2")
    check_command(f"rm -rf {path}")
    time.sleep(2)
    exit_status, output = cluster.log_admin(f"trash restore {path} --all --since 1h")
    bad_counts = cluster.dataset.count_bad_files()
    if bad_counts and not (exit_status and "checkpoints" in output):
        return f"trash restore exited with {exit_status}: {output}; reads of 20 files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

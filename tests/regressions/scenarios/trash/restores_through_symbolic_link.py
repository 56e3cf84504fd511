# Bug: K224
"""After `rm -rf run`, a job recreates run/checkpoints and removes a temporary directory in it.
`trash restore latest/checkpoints`, where `latest` is a symbolic link to `run`, restores only that
one. It does not name the removed checkpoints, and exits with 0.

--control gives the path without the link. The command then exits with 1 and suggests --as.
"""

import os
import shutil
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    get_path = cluster.dataset.get_path
    cluster.dataset.write_files({f"run/checkpoints/rank{index}": 100_000 for index in range(20)})
    os.symlink("run", get_path("latest"))
    shutil.rmtree(get_path("run"))
    os.makedirs(get_path("run/checkpoints/temporary"))
    os.rmdir(get_path("run/checkpoints/temporary"))
    time.sleep(2)
    path = get_path("run/checkpoints" if IS_CONTROL else "latest/checkpoints")
    exit_status, output = cluster.log_admin(f"trash restore {path}")
    if exit_status == 0 and (bad_counts := cluster.dataset.count_bad_files()):
        return f"trash restore exited with 0: {output}; reads of 20 files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

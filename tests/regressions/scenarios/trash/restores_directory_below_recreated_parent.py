# Bug: K152
"""After `rm -rf run`, a job recreates run/checkpoints and removes a temporary directory in it.
`trash restore run/checkpoints` restores only that one. It does not name the removed checkpoints,
and exits with 0.

--control removes only run/checkpoints. The command then exits with 1 and suggests --as.
"""

import os
import shutil
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"run/checkpoints/rank{index}": 100_000 for index in range(20)})
    path = cluster.dataset.get_path("run/checkpoints")
    shutil.rmtree(path if IS_CONTROL else os.path.dirname(path))
    os.makedirs(f"{path}/temporary")
    os.rmdir(f"{path}/temporary")
    time.sleep(2)
    exit_status, output = cluster.log_admin(f"trash restore {path}")
    if exit_status == 0 and (bad_counts := cluster.dataset.count_bad_files()):
        return f"trash restore exited with 0: {output}; reads of 20 files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

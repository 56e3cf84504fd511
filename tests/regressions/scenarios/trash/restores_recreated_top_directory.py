# Bug: K152
"""After `rm -rf DIR`, a job recreates DIR and removes a temporary directory in it. `trash restore
DIR` restores only that one. It does not name the removed DIR, and exits with 0.

--control keeps the temporary directory. The command then exits with 1 and suggests --as.
"""

import os
import shutil
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"run/step1/rank{index}": 100_000 for index in range(20)})
    shutil.rmtree(path := cluster.dataset.get_path("run"))
    os.makedirs(f"{path}/temporary")
    if not IS_CONTROL:
        os.rmdir(f"{path}/temporary")
    time.sleep(2)
    exit_status, output = cluster.log_admin(f"trash restore {path}")
    if exit_status == 0 and (bad_counts := cluster.dataset.count_bad_files()):
        return f"trash restore exited with 0: {output}; reads of 20 files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

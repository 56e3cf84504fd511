# Bug: K61
"""Removes a marker file, and 70 s later a checkpoint that a job has just replaced by `rename`.

`trash restore --all` of the directory must undo only the last deletion.
--control saves the checkpoint once, so that its name does not recur in the trash.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/run")
    write_file(f"{directory}/STOP", b"stop")
    os.unlink(f"{directory}/STOP")
    time.sleep(70)
    for _ in range(1 if IS_CONTROL else 2):
        write_file(f"{directory}/temporary", b"weights")
        os.rename(f"{directory}/temporary", f"{directory}/checkpoint")
    os.unlink(f"{directory}/checkpoint")
    cluster.log_admin(f"trash restore {directory} --all")
    if (names := sorted(os.listdir(directory))) != ["checkpoint"]:
        return f"the directory has {names}, expected only the checkpoint"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

# Bug: K6
"""After another mount moves the working directory, ".." is the old parent, so a relative path
changes the wrong file. The control moves the directory on the same mount.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount, moving_mount, problems = cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1], []
    for parent in ("old", "new"):
        os.mkdir(f"{mount}/{parent}")
        write_file(f"{mount}/{parent}/marker", parent.encode())
    os.mkdir(f"{mount}/old/job")
    os.chdir(f"{mount}/old/job")
    os.rename(f"{moving_mount}/old/job", f"{moving_mount}/new/job")
    time.sleep(3)
    if (actual := read_file("../marker")) != b"new":
        problems.append(f"../marker holds {actual}")
    os.path.exists(f"{mount}/old/job")
    if (outcome := get_outcome(os.getcwd)) != "ok":
        problems.append(f"getcwd failed with {outcome}")
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

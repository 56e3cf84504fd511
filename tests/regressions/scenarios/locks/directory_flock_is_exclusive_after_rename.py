# Bug: K108
"""After another mount renames a directory, two processes on one mount both hold its exclusive
flock.
"""

import fcntl
import os
import subprocess

from harness.scenario import IS_CONTROL, run_scenario


def test_directory_lock(cluster):
    root, other_root = cluster.mounts
    os.makedirs(f"{root}/queued/job")
    os.mkdir(f"{root}/running")
    fcntl.flock(os.open(f"{root}/queued/job", os.O_RDONLY), fcntl.LOCK_EX)
    renaming_root = root if IS_CONTROL else other_root
    os.rename(f"{renaming_root}/queued/job", f"{renaming_root}/running/job")
    if (
        subprocess.run(
            ["flock", "--exclusive", "--nonblock", f"{root}/running/job", "true"]
        ).returncode
        == 0
    ):
        return "a second process on the same mount acquired the exclusive lock"


run_scenario(test_directory_lock, nodes=6)

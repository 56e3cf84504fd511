# Expected violation: ^getcwd ends in 'old', expected 'new'$
# Bug: K6
"""After another mount moves the working directory, getcwd sends no request and has the old path."""

import os

from harness.scenario import IS_CONTROL, run_scenario


def test_getcwd(cluster):
    mount, moving_mount = cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1]
    os.mkdir(f"{mount}/old")
    os.chdir(f"{mount}/old")
    os.rename(f"{moving_mount}/old", f"{moving_mount}/new")
    if (actual := os.path.basename(os.getcwd())) != "new":
        return f"getcwd ends in {actual!r}, expected 'new'"


run_scenario(test_getcwd, nodes=5)

# Bug: K111
"""Calls on the removed root directory of a subdir mount fail with ESTALE."""

import os
import subprocess
import time

from harness.calls import get_outcome
from harness.commands import BINARY
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def test_removed_root(cluster):
    directory, mount_point = (
        f"{cluster.mounts[0]}/teams/vision",
        f"{cluster.scratch_directory}/data",
    )
    os.makedirs(directory)
    os.mkdir(mount_point)
    cluster.mounts.append(mount_point)
    option = "subdir=/teams" if IS_CONTROL else "subdir=/teams/vision"
    process = subprocess.Popen(
        [BINARY, "mount", "--config", f"{cluster.directory}/mount.toml", "-o", option, mount_point],
        stderr=subprocess.DEVNULL,
    )
    write_file(f"{cluster.directory}/pids/subdirectory.pid", str(process.pid).encode())
    while not os.path.ismount(mount_point):
        time.sleep(0.05)
    descriptor = os.open(f"{mount_point}/vision" if IS_CONTROL else mount_point, os.O_RDONLY)
    os.rmdir(directory)
    time.sleep(2)
    results = {
        function.__name__: get_outcome(function, descriptor)
        for function in (os.stat, os.listdir, os.listxattr)
    }
    if "ESTALE" in results.values():
        return f"calls on the removed directory returned {results}"


run_scenario(test_removed_root, nodes=6, mounts=1)

# Bug: K913
"""A restore in several parts gives each directory its former time: one file first, then a restore
of the tree that is killed, and then another. A directory that a user has changed gets a new time.

The control restores the tree at once.
"""

import os
import subprocess

from harness.calls import wait_until
from harness.commands import BINARY, check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

DEPTH, EXPECTED_TIME = 60, 1_700_000_000


def read_time(directory):
    os.listdir(directory)
    return os.stat(directory).st_mtime


def check_cluster(cluster):
    root, other_root = (f"{mount}/run" for mount in cluster.mounts)
    directories = ["/d" * depth for depth in range(DEPTH)]
    for directory in directories:
        os.mkdir(root + directory)
        for name in "abc":
            write_file(f"{root}{directory}/{name}", b"")
    for directory in directories:
        os.utime(root + directory, (EXPECTED_TIME,) * 2)
    check_success(cluster.run_binary("tree", "remove", root))
    if not IS_CONTROL:
        cluster.check_admin("trash restore", f"{root}/d/b")
        command = [BINARY, "trash", "restore", "--config", f"{cluster.directory}/admin.toml", root]
        with subprocess.Popen(command) as process:
            assert wait_until(lambda: "d" in os.listdir(f"{other_root}/d"), 60, 0.001)
            process.kill()
    # It fails if the killed one has restored everything.
    cluster.log_admin(f"trash restore {root}")
    for directory in directories:
        assert set(os.listdir(other_root + directory)) >= set("abc"), directory
    times = [read_time(other_root + directory) for directory in directories]
    if changed_count := DEPTH - times.count(EXPECTED_TIME):
        return f"{changed_count} of {DEPTH} restored directories have another mtime"
    os.unlink(f"{root}/a")
    removal_time = read_time(other_root)
    cluster.check_admin("trash restore", f"{root}/a")
    if read_time(other_root) <= removal_time:
        return "a restore into a changed directory has kept its mtime"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

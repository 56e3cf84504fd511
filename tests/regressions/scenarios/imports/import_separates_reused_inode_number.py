# Bug: K916
"""`import` of a directory gives each name the content of that name in the source.

During the import, a file with two links is deleted, and a new one with two links gets its inode
number. The control does not delete the first file.
"""

import os
import signal
import subprocess
import tempfile
import time
from unittest import SkipTest

from harness.calls import wait_until
from harness.commands import BINARY
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def create_links(directory, name, content):
    write_file(path := f"{directory}/{name}", content)
    os.link(path, f"{path}.link")
    return os.stat(path).st_ino


def check_import(cluster, source):
    destination = f"{cluster.mounts[0]}/imported"
    for name in "a", "m", "z":
        os.mkdir(f"{source}/{name}")
    old_inode = create_links(f"{source}/a", "old", b"old")
    for index in range(5000):
        write_file(f"{source}/m/{index}", b"x")
    # Birth times have the resolution of the kernel's tick.
    time.sleep(0.02)
    command = [BINARY, "import", source, "/imported", "--config", f"{cluster.directory}/mount.toml"]
    with subprocess.Popen(command) as process:
        assert wait_until(lambda: os.path.exists(f"{destination}/a/old"), 60, 0.005)
        process.send_signal(signal.SIGSTOP)
        try:
            for name in [] if IS_CONTROL else ["old", "old.link"]:
                os.unlink(f"{source}/a/{name}")
            # The allocator searches near the parent directory.
            new_inodes = [create_links(f"{source}/a", str(index), b"new") for index in range(8)]
            for name in os.listdir(f"{source}/a"):
                if name[0].isdigit():
                    os.rename(f"{source}/a/{name}", f"{source}/z/{name}")
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    if not (names := os.listdir(f"{destination}/z")):
        raise SkipTest("the import had listed all names before it was stopped")
    if not IS_CONTROL and old_inode not in new_inodes:
        raise SkipTest("the source has not reused the inode number")
    if wrong_names := [name for name in names if read_file(f"{destination}/z/{name}") != b"new"]:
        return f"{wrong_names} have the content of a deleted file"


def check_cluster(cluster):
    # tmpfs does not reuse inode numbers.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as source:
        return check_import(cluster, source)


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

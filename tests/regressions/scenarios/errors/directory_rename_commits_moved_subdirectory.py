# Bug: K40
"""A directory's rename does not commit the writes below a subdirectory that another mount has moved
into it.
"""

import os
import signal

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"x" * 5000


def test_directory_rename(cluster):
    mount, other_mount = cluster.mounts
    os.makedirs(f"{mount}/staging/rank0")
    os.mkdir(f"{mount}/temporary")
    directory = os.open(f"{mount}/staging/rank0", os.O_RDONLY)
    moving_mount = mount if IS_CONTROL else other_mount
    os.rename(f"{moving_mount}/staging/rank0", f"{moving_mount}/temporary/rank0")
    os.write(os.open("shard", os.O_WRONLY | os.O_CREAT, dir_fd=directory), DATA)
    os.rename(f"{mount}/temporary", f"{mount}/final")
    cluster.send_signal("mount-0", signal.SIGKILL)
    if (content := read_file(f"{other_mount}/final/rank0/shard")) != DATA:
        return (
            f"the renamed directory holds {len(content)} of the {len(DATA)} bytes that were written"
            " before its rename"
        )


run_scenario(test_directory_rename, nodes=6)

# Possible violation: ^the synced file holds b'', expected b'data'$
# Bug: K98
"""A write is lost if its mount dies after syncfs has succeeded. --control calls fsync."""

import os

from harness.files import read_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT), b"data")
    assert (LIBC.fsync if IS_CONTROL else LIBC.syncfs)(descriptor) == 0
    cluster.kill_process("mount-0")
    if (content := read_file(other_path)) != b"data":
        return f"the synced file holds {content}, expected b'data'"


run_scenario(check_cluster, nodes=5)

# Bug: K740
"""An open after `metadata recover` returns the recovered bytes, and not the cached ones of a lost
overwrite. With --control, another mount makes that overwrite.
"""

import os

from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

EDIT = b"EDITED.." * 1024


def check_cluster(cluster):
    path, remote_path = (f"{mount}/file" for mount in cluster.mounts)
    expected = generate_bytes(1, MIB)
    write_file(remote_path, expected)
    # Readers of a recently changed file bypass the page cache.
    os.utime(remote_path, (0, 0))
    cluster.check_admin("metadata copy")
    # This keeps the inode in the kernel, as a running program does.
    os.open(path, os.O_PATH)
    with open(remote_path if IS_CONTROL else path, "r+b") as file:
        file.write(EDIT)
    cluster.replace_metadata_drives(cluster.get_status()["shards"][0]["voters"])
    cluster.check_admin("metadata recover")
    cluster.check_admin("metadata recover --accept-loss")
    if (actual := read_file(path)) != expected:
        return f"the recovered file starts with {actual[:16]}, expected {expected[:16]}"


run_scenario(check_cluster, shards=1, drives_per_node=1, drive_model="none")

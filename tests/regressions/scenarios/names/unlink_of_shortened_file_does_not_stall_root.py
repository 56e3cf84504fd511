# Possible violation: ^each unlink held the root's lock for
# Bug: K727
"""`unlink` of a closed file in the root that another mount has shortened does not wait for 2 s.

The kernel has reclaimed its unused dentries, as under memory pressure, but still has the file's
inode. A remount does that for one filesystem. The control rewrites the file with its old size.
"""

import os
import time

from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

MS_NOSUID, MS_NODEV, MS_REMOUNT = 2, 4, 32
SIZE_BYTES, FILE_COUNT, MAX_SECONDS = 5000, 3, 1.5


def measure_unlink(cluster, name) -> float:
    path, remote_path = (f"{mount}/{name}" for mount in cluster.mounts)
    write_file(remote_path, b"x" * SIZE_BYTES)
    read_file(path)
    descriptor, flags = os.open(path, os.O_PATH), MS_REMOUNT | MS_NOSUID | MS_NODEV
    assert LIBC.mount(None, cluster.mounts[0].encode(), None, flags, None) == 0
    os.close(descriptor)
    write_file(remote_path, b"y" * (SIZE_BYTES if IS_CONTROL else 1))
    start_time = time.monotonic()
    os.unlink(path)
    return round(time.monotonic() - start_time, 2)


def check_cluster(cluster) -> str | None:
    durations = [measure_unlink(cluster, f"file-{index}") for index in range(FILE_COUNT)]
    if min(durations) > MAX_SECONDS:
        return f"each unlink held the root's lock for {durations} s"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

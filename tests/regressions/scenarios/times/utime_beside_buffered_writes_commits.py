# Bug: K98
"""A modification time that is set alone on a file with buffered writes is not visible on other
mounts when the call returns.
"""

import ctypes
import os

from harness.libc import LIBC
from harness.scenario import run_scenario

UTIME_OMIT = (1 << 30) - 2


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
    for seconds in range(1, 21):
        os.write(descriptor, b"data")
        assert LIBC.futimens(descriptor, (ctypes.c_long * 4)(0, UTIME_OMIT, seconds, 0)) == 0
        if (actual := os.stat(paths[1]).st_mtime) != seconds:
            return f"the other mount sees the time {actual}, expected {seconds}"
    return None


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

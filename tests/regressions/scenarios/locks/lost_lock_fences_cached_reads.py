# Bug: K162
"""A cut-off mount whose lock another mount has taken still answers reads through an O_RDWR
descriptor from the page cache, with bytes that the new holder has replaced.

A dirty page and a waiting read precede the page of that read.
"""

import contextlib
import fcntl
import mmap
import os

from harness.calls import call_with_timeout, start_thread
from harness.files import MIB, write_file
from harness.scenario import run_scenario

OFFSET, MAPPINGS = 3 * MIB, []


def check_cluster(cluster):
    path, other_path = (f"{mount}/state" for mount in cluster.mounts)
    write_file(other_path, b"old" * (MIB + 1))
    descriptor, other_descriptor = (os.open(name, os.O_RDWR) for name in (path, other_path))
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert os.pread(descriptor, 3, 0) == os.pread(descriptor, 3, OFFSET) == b"old"
    # Its close would wait for the cluster.
    MAPPINGS.append(mmap.mmap(descriptor, 1))
    MAPPINGS[0][0] = 0
    cluster.network.isolate_mount("mount-0")
    start_thread(os.pread, descriptor, 1, 2 * MIB)
    fcntl.flock(other_descriptor, fcntl.LOCK_EX)
    os.pwritev(other_descriptor, [b"new"], OFFSET, os.RWF_DSYNC)
    with contextlib.suppress(OSError):  # EIO, or the timeout.
        content = call_with_timeout(os.pread, descriptor, 3, OFFSET, timeout=3)
        return f"a read under the lost lock returned {content}"


run_scenario(check_cluster, nodes=6, drive_size="64MiB", has_network_faults=True)

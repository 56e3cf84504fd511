# Bug: K174
"""Three callers outside the mount's pid namespace append records that end at a page boundary,
through O_RDWR descriptors with O_APPEND added by `fcntl`. Beside another mount's appends, SEEK_END
must not take 3 s.

With --control, the mount shares the callers' pid namespace.
"""

import fcntl
import multiprocessing
import os
import time

from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

DURATION_SECONDS, STALL_SECONDS = 20, 2.9


def append_records(path, deadline):
    """Return the number of stalled iterations."""
    descriptor, stall_count = os.open(path, os.O_RDWR), 0
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while (start_time := time.monotonic()) < deadline:
        os.write(descriptor, bytes(100))
        os.write(descriptor, bytes(4096 - os.fstat(descriptor).st_size % 4096))
        os.lseek(descriptor, 0, os.SEEK_END)
        stall_count += time.monotonic() - start_time > STALL_SECONDS
    return stall_count


def check_cluster(cluster):
    other_path, path = f"{cluster.mounts[0]}/log", f"{start_isolated_mount(cluster)}/log"
    write_file(path, b"")
    deadline = time.monotonic() + DURATION_SECONDS
    writers = [(path, deadline)] * 3 + [(other_path, deadline)]
    with multiprocessing.Pool(len(writers)) as pool:
        if stall_count := sum(pool.starmap(append_records, writers)):
            return f"{stall_count} calls stalled"


run_scenario(check_cluster, nodes=5, mounts=1)

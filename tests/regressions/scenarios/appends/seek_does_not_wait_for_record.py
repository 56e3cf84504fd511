# Bug: K174
"""Three callers outside the mount's pid namespace append records that end at a page boundary,
through O_RDWR descriptors with O_APPEND added by `fcntl`. Beside another mount's appends, SEEK_END
must not stall.

With --control, the mount shares the callers' pid namespace.
"""

import fcntl
import multiprocessing
import os
import time

from harness.cached_appends import DURATION_SECONDS, count_stalls
from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def append_records(path, deadline):
    """Return the number of stalled iterations."""
    descriptor, durations = os.open(path, os.O_RDWR), []
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while (start_time := time.monotonic()) < deadline:
        os.write(descriptor, bytes(100))
        os.write(descriptor, bytes(4096 - os.fstat(descriptor).st_size % 4096))
        os.lseek(descriptor, 0, os.SEEK_END)
        durations.append(time.monotonic() - start_time)
    return count_stalls(durations)


def check_cluster(cluster):
    other_path, path = f"{cluster.mounts[0]}/log", f"{start_isolated_mount(cluster)}/log"
    write_file(path, b"")
    deadline = time.monotonic() + DURATION_SECONDS
    writers = [(path, deadline)] * 3 + [(other_path, deadline)]
    with multiprocessing.Pool(len(writers)) as pool:
        if stall_count := sum(pool.starmap(append_records, writers)):
            return f"{stall_count} calls stalled"


run_scenario(check_cluster, nodes=5, mounts=1)

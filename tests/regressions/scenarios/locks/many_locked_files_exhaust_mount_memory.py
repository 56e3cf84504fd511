# Bug: K691
"""One process locks many files exclusively, and then writes one byte to each. The mount's memory
and time grow with the square of their number. No fault is injected.

With --control, the process takes shared locks.
"""

import fcntl
import os
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import log
from harness.files import read_text
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = int(os.environ.get("FILE_COUNT", 3500))
# The mount's `memory` is 256 MiB at scale=16.
MAX_MEMORY_MIB = 512


def check_memory(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
    worker_pid = cluster.get_pid("mount-0")

    def get_memory_mib():
        return int(re.search(r"RssAnon:\s+(\d+)", read_text(f"/proc/{worker_pid}/status"))[1]) >> 10

    def lock_file(index):
        descriptor = os.open(f"{cluster.mounts[0]}/part-{index}", os.O_CREAT | os.O_WRONLY)
        fcntl.flock(descriptor, fcntl.LOCK_SH if IS_CONTROL else fcntl.LOCK_EX)
        return descriptor

    descriptors = list(ThreadPoolExecutor(16).map(lock_file, range(FILE_COUNT)))
    log(f"{FILE_COUNT} files are locked: memory_mib={get_memory_mib()}")
    start_time = time.monotonic()
    for descriptor in descriptors:
        os.write(descriptor, b"x")
    duration = time.monotonic() - start_time
    for descriptor in descriptors[-10:]:
        os.fsync(descriptor)
    time.sleep(10)
    result = (
        f"{FILE_COUNT} writes of one byte took {duration:.1f} s; 10 s after their commit,"
        f" the worker has memory_mib={get_memory_mib()}"
    )
    log(result)
    return result if get_memory_mib() > MAX_MEMORY_MIB else None


run_scenario(check_memory, nodes=5, shards=1, drives_per_node=1, mounts=1)

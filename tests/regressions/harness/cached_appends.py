"""Three callers outside the mount's pid namespace append through O_RDWR descriptors with O_APPEND
added by `fcntl`, and read the end of the file. Some of their records end at a page boundary.
"""

import fcntl
import multiprocessing
import os
import random
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount

DURATION_SECONDS, STALL_SECONDS = 20, 2.9
SHORT_STALL_SECONDS, SLOW_SECONDS = 0.95, 0.3


def count_stalls(durations):
    """Return how many of one writer's iterations took 3 s, or else repeatedly 1 s.

    An overloaded host also causes iterations of 1 s, but many more slow ones below that.
    """
    slow, short, long = (
        sum(duration > limit for duration in durations)
        for limit in (SLOW_SECONDS, SHORT_STALL_SECONDS, STALL_SECONDS)
    )
    log(f"of {len(durations)} iterations, {slow} took 0.3 s, {short} took 1 s and {long} took 3 s")
    return short if short >= 3 + (slow - short) else long


def create_record(length_bytes):
    return (b"%d" % length_bytes).ljust(length_bytes - 1, b".") + b"\n"


def append_records(path, deadline):
    """Return the number of stalled iterations."""
    descriptor, durations = os.open(path, os.O_RDWR), []
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while (start_time := time.monotonic()) < deadline:
        length_bytes = random.choice([0, 100, 4096, 5000, 20000])
        length_bytes = length_bytes or max(30, 4096 - os.fstat(descriptor).st_size % 4096)
        assert os.write(descriptor, create_record(length_bytes)) == length_bytes
        if random.random() < 0.2:
            os.fsync(descriptor)
        if random.random() < 0.3:
            os.pread(descriptor, 9000, max(0, os.fstat(descriptor).st_size - 5000))
        durations.append(time.monotonic() - start_time)
    return count_stalls(durations)


def check_appends(cluster, remote_writer_count):
    other_path, path = f"{cluster.mounts[0]}/log", f"{start_isolated_mount(cluster)}/log"
    write_file(path, b"")
    deadline = time.monotonic() + DURATION_SECONDS
    writers = [(path, deadline)] * 3 + [(other_path, deadline)] * remote_writer_count
    with multiprocessing.Pool(len(writers)) as pool:
        stall_count = sum(pool.starmap(append_records, writers))
    lines = read_file(other_path).splitlines(keepends=True)
    log(f"{len(lines)} lines")
    broken_count = sum(line != create_record(len(line)) for line in lines)
    if broken_count or stall_count:
        return f"{stall_count} calls stalled, and {broken_count} lines are parts of records"

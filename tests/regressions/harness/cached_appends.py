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


def create_record(length_bytes):
    return (b"%d" % length_bytes).ljust(length_bytes - 1, b".") + b"\n"


def append_records(path, deadline):
    """Return the number of stalled iterations."""
    descriptor, stall_count = os.open(path, os.O_RDWR), 0
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while (start_time := time.monotonic()) < deadline:
        length_bytes = random.choice([0, 100, 4096, 5000, 20000])
        length_bytes = length_bytes or max(30, 4096 - os.fstat(descriptor).st_size % 4096)
        assert os.write(descriptor, create_record(length_bytes)) == length_bytes
        if random.random() < 0.2:
            os.fsync(descriptor)
        if random.random() < 0.3:
            os.pread(descriptor, 9000, max(0, os.fstat(descriptor).st_size - 5000))
        if (duration := time.monotonic() - start_time) > STALL_SECONDS:
            log(f"{path}: an iteration took {duration:.1f} s, until {time.strftime('%X')}")
            stall_count += 1
    return stall_count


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

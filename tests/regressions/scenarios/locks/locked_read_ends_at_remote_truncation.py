# Bug: K63
"""Readers that take a shared lock after another mount's completed truncation read zeros beyond the
end of the file.
"""

import fcntl
import itertools
import multiprocessing
import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

READER_COUNT = 1 if IS_CONTROL else 8
TIMEOUT_SECONDS = 180
OLD_BYTES, NEW_BYTES, READ_BYTES = 60000, 5000, 8192


def test_locked_reads(cluster):
    path, writer_path = (f"{mount}/index" for mount in cluster.mounts)
    write_file(writer_path, b"x" * OLD_BYTES)
    # The readers of a file that is older than 5 minutes use the page cache.
    os.utime(writer_path, (1, 1))
    barrier = multiprocessing.Barrier(READER_COUNT + 1, timeout=60)
    failures = multiprocessing.SimpleQueue()

    def read_under_lock():
        descriptor = os.open(path, os.O_RDONLY)
        barrier.wait()
        for size_bytes in itertools.cycle((OLD_BYTES, NEW_BYTES)):
            barrier.wait()
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            data = os.pread(descriptor, READ_BYTES, 0)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            if data != b"x" * min(size_bytes, READ_BYTES):
                failures.put(
                    f"{len(data)} bytes, {data.count(0)} of them zeros, from a file of {size_bytes}"
                    " bytes"
                )
            barrier.wait()

    processes = [multiprocessing.Process(target=read_under_lock) for _ in range(READER_COUNT)]
    for process in processes:
        process.start()
    barrier.wait()
    writer = os.open(writer_path, os.O_WRONLY)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for size_bytes in itertools.cycle((OLD_BYTES, NEW_BYTES)):
        if not failures.empty() or time.monotonic() > deadline:
            break
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.ftruncate(writer, 0)
        os.pwrite(writer, b"x" * size_bytes, 0)
        fcntl.flock(writer, fcntl.LOCK_UN)
        barrier.wait()
        barrier.wait()
    for process in processes:
        process.kill()
    if not failures.empty():
        return f"a read under a lock returned {failures.get()}"


run_scenario(test_locked_reads, nodes=6)

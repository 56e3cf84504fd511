# Bug: K45
"""A store to a mapping of an unrelated file lets `O_RDONLY` readers get zeros that nobody wrote.

The control has no such mapping.
"""

import mmap
import multiprocessing
import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

CONTENT, DURATION_SECONDS, READER_COUNT = b"x" * 500_000, 20, 3


def count_wrong_reads(path, deadline, wrong_count):
    descriptor = os.open(path, os.O_RDONLY)
    while time.monotonic() < deadline:
        if 0 in os.pread(descriptor, len(CONTENT), 0):
            wrong_count.value += 1


def test_readers(cluster):
    path, other_path = (f"{cluster.mounts[0]}/{name}" for name in ("log", "unrelated"))
    if not IS_CONTROL:
        write_file(other_path, bytes(100))
        mapping = mmap.mmap(os.open(other_path, os.O_RDWR), 100)
        mapping[0] = 1
        mapping.flush()
    writer = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(writer, CONTENT)
    deadline, wrong_count = time.monotonic() + DURATION_SECONDS, multiprocessing.RawValue("q")
    for _ in range(READER_COUNT):
        arguments = path, deadline, wrong_count
        multiprocessing.Process(target=count_wrong_reads, args=arguments).start()
    while time.monotonic() < deadline:
        os.ftruncate(writer, len(CONTENT) - 100)
        os.write(writer, CONTENT[:100])
        time.sleep(0.005)
    if wrong_count.value:
        return f"{wrong_count.value} reads returned zeros"


run_scenario(test_readers, nodes=5, mounts=1)

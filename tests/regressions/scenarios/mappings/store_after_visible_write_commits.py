# Bug: K44
"""On one mount, a mapped store to a record is dropped if the write that made the record visible has
not returned yet.
"""

import mmap
import multiprocessing
import os
import time

from harness.files import MIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"n" * 100
FILE_BYTES = 4 * MIB
ROUND_SECONDS, ROUND_COUNT = 10, 6


def run_round(path, other_path):
    """A producer writes records, and a consumer marks each through its mapping. Return the counts
    of marks and lost marks.
    """
    deadline, returned_bytes = time.monotonic() + ROUND_SECONDS, multiprocessing.RawValue("q")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    mapping = mmap.mmap(descriptor, FILE_BYTES)

    def write_records():
        writer = os.open(path, os.O_WRONLY)
        while time.monotonic() < deadline:
            returned_bytes.value += os.write(writer, RECORD)
            time.sleep(0.0003)

    producer = multiprocessing.Process(target=write_records)
    producer.start()
    offset = 0
    while time.monotonic() < deadline:
        size_bytes = returned_bytes.value if IS_CONTROL else FILE_BYTES
        while offset < size_bytes and mapping[offset : offset + len(RECORD)] == RECORD:
            mapping[offset] = ord("D")
            offset += len(RECORD)
    producer.join()
    mapping.flush()
    os.fsync(descriptor)
    marks = read_file(other_path)[: offset : len(RECORD)]
    return len(marks), len(marks) - marks.count(b"D")


def test_marks(cluster):
    for index in range(ROUND_COUNT):
        mark_count, lost_count = run_round(*(f"{mount}/queue{index}" for mount in cluster.mounts))
        print(f"round {index}: mark_count={mark_count} lost_count={lost_count}")
        if lost_count:
            return f"{lost_count} of {mark_count} stores are missing after msync and fsync"


run_scenario(test_marks, nodes=6)

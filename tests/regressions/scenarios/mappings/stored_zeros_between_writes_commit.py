# Bug: K276
"""A process writes a record, clears it through its mapping and writes the next one, while other
processes of its mount call stat. The zeros count as padding, and are lost after a successful fsync.
With --control, nobody calls stat.
"""

import mmap
import multiprocessing
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT, FILE_COUNT = 100, 150, 4


def query_size(path, stop_event):
    while not stop_event.wait(0.001):
        if not IS_CONTROL:
            os.stat(path)


def clear_records(path):
    write_file(path, b"A" * 2 * RECORD_COUNT * RECORD_BYTES)
    descriptor, stop_event = os.open(path, os.O_RDWR), multiprocessing.Event()
    mapping = mmap.mmap(descriptor, 0)
    os.ftruncate(descriptor, RECORD_BYTES)
    arguments = (path, stop_event)
    processes = [multiprocessing.Process(target=query_size, args=arguments) for _ in range(3)]
    for process in processes:
        process.start()
    for index in range(RECORD_COUNT):
        offset = (2 * index + 1) * RECORD_BYTES
        os.pwrite(descriptor, b"B" * RECORD_BYTES, offset)
        time.sleep(index % 4 / 1000)
        mapping[offset : offset + RECORD_BYTES] = bytes(RECORD_BYTES)
        os.pwrite(descriptor, b"C" * RECORD_BYTES, offset + RECORD_BYTES)
    os.fsync(descriptor)
    stop_event.set()
    for process in processes:
        process.join()


def check_cluster(cluster):
    paths = [[f"{mount}/queue-{index}" for index in range(FILE_COUNT)] for mount in cluster.mounts]
    processes = [multiprocessing.Process(target=clear_records, args=(path,)) for path in paths[0]]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    if count := sum(read_file(path).count(b"B") for path in paths[1]):
        return f"{count / RECORD_BYTES:g} of {FILE_COUNT * RECORD_COUNT} records lost fsynced zeros"


run_scenario(check_cluster, nodes=5, drive_model="none")

# Bug: K362
"""Another mount writes a header once, before any page is filled. Then one mount writes records at
the end and clears them through a mapping, beside write-backs and fills. Fsynced stores are lost.

With --control, the other mount does not write.
"""

import mmap
import multiprocessing
import os
import time

from harness.cleared_records import HEADER_BYTES, RECORD_BYTES, refill_header
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_COUNT, FILE_COUNT = 600, 6


def close_duplicates(descriptor, stop_event):
    while not stop_event.wait(0.005):
        os.close(os.dup(descriptor))


def clear_records(path, remote_path):
    write_file(path, b"A" * (HEADER_BYTES + 2 * RECORD_COUNT * RECORD_BYTES))
    descriptor, stop_event = os.open(path, os.O_RDWR), multiprocessing.Event()
    mapping = mmap.mmap(descriptor, 0)
    os.ftruncate(descriptor, HEADER_BYTES)
    if not IS_CONTROL:
        write_file(remote_path, b"H" * RECORD_BYTES, 0)
    os.fstat(descriptor)
    for target in (close_duplicates, refill_header):
        multiprocessing.Process(target=target, args=(descriptor, stop_event), daemon=True).start()
    for index in range(RECORD_COUNT):
        offset = HEADER_BYTES + (2 * index + 1) * RECORD_BYTES
        os.pwrite(descriptor, b"B" * RECORD_BYTES, offset)
        time.sleep(index % 4 / 1000)
        mapping[offset : offset + RECORD_BYTES] = bytes(RECORD_BYTES)
        os.pwrite(descriptor, b"C" * RECORD_BYTES, offset + RECORD_BYTES)
    os.fsync(descriptor)
    stop_event.set()


def check_cluster(cluster):
    paths = [[f"{mount}/{index}" for mount in cluster.mounts] for index in range(FILE_COUNT)]
    processes = [multiprocessing.Process(target=clear_records, args=pair) for pair in paths]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    if count := sum(read_file(path).count(b"B") for _, path in paths):
        return f"{count / RECORD_BYTES:g} of {FILE_COUNT * RECORD_COUNT} records lost fsynced zeros"


run_scenario(check_cluster, nodes=5, drive_model="none")

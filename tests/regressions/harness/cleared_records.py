"""Writes records at the end of files, and clears every second one through a mapping."""

import mmap
import multiprocessing
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL

RECORD_BYTES, RECORD_COUNT, FILE_COUNT = 100, 150, 12
HEADER_BYTES = 8192
# The other mount never writes to these files.
LOCAL_FILE_SUFFIXES = ("-0", "-1", "-2", "-3")


def update_header(descriptor, remote_path, stop_event):
    while not stop_event.wait(0.02):
        os.close(os.dup(descriptor))
        if not IS_CONTROL and not remote_path.endswith(LOCAL_FILE_SUFFIXES):
            write_file(remote_path, b"H" * RECORD_BYTES, 0)


def refill_header(descriptor, stop_event):
    while not stop_event.wait(0.0001):
        os.posix_fadvise(descriptor, 0, mmap.PAGESIZE, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(descriptor, 0, mmap.PAGESIZE, os.POSIX_FADV_WILLNEED)


def clear_records(path, remote_path, has_fills):
    write_file(path, b"A" * (HEADER_BYTES + 2 * RECORD_COUNT * RECORD_BYTES))
    descriptor, stop_event = os.open(path, os.O_RDWR), multiprocessing.Event()
    mapping = mmap.mmap(descriptor, 0)
    os.ftruncate(descriptor, HEADER_BYTES)
    arguments = (descriptor, remote_path, stop_event)
    processes = [multiprocessing.Process(target=update_header, args=arguments)]
    if has_fills:
        arguments = (descriptor, stop_event)
        processes.append(multiprocessing.Process(target=refill_header, args=arguments))
    for process in processes:
        process.daemon = True
        process.start()
    for index in range(RECORD_COUNT):
        offset = HEADER_BYTES + (2 * index + 1) * RECORD_BYTES
        os.pwrite(descriptor, b"B" * RECORD_BYTES, offset)
        time.sleep(index % 4 / 1000)
        mapping[offset : offset + RECORD_BYTES] = bytes(RECORD_BYTES)
        os.pwrite(descriptor, b"C" * RECORD_BYTES, offset + RECORD_BYTES)
    os.fsync(descriptor)
    stop_event.set()
    for process in processes:
        process.join()


def check_cleared_records(cluster, has_fills=False):
    paths = [[f"{mount}/queue-{index}" for index in range(FILE_COUNT)] for mount in cluster.mounts]
    pairs = zip(*paths, strict=True)
    processes = [
        multiprocessing.Process(target=clear_records, args=(*pair, has_fills)) for pair in pairs
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    if count := sum(read_file(path).count(b"B") for path in paths[1]):
        return f"{count / RECORD_BYTES:g} of {FILE_COUNT * RECORD_COUNT} records lost fsynced zeros"

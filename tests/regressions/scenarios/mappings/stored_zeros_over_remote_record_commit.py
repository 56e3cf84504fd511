# Bug: K276
"""A consumer clears another mount's new record through its mapping, while a second process calls
fstat. The zeros count as the kernel's padding, and are lost after a successful fsync.
With --control, there is no second process.
"""

import ctypes
import mmap
import multiprocessing
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, ROUND_COUNT = 500, 30


def query_size(descriptor, start_event):
    start_event.wait()
    time.sleep(0.01)
    if not IS_CONTROL:
        os.fstat(descriptor)


def is_store_lost(cluster, index):
    paths = [f"{mount}/queue-{index}" for mount in cluster.mounts]
    write_file(paths[0], b"A" * RECORD_BYTES)
    descriptor, start_event = os.open(paths[0], os.O_RDWR), multiprocessing.Event()
    with mmap.mmap(descriptor, RECORD_BYTES) as mapping:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping)) + RECORD_BYTES
        process = multiprocessing.Process(target=query_size, args=(descriptor, start_event))
        process.start()
        assert mapping[:1] == b"A"
        write_file(paths[1], b"B" * RECORD_BYTES, os.O_APPEND)
        start_event.set()
        assert os.fstat(descriptor).st_size == 2 * RECORD_BYTES
        assert ctypes.string_at(address, RECORD_BYTES) == b"B" * RECORD_BYTES
        ctypes.memset(address, 0, RECORD_BYTES)
        os.fsync(descriptor)
        process.join()
    os.close(descriptor)
    return b"B" in read_file(paths[1])


def check_cluster(cluster):
    if count := sum(is_store_lost(cluster, index) for index in range(ROUND_COUNT)):
        return f"{count} of {ROUND_COUNT} files lost fsynced stores of zeros"


run_scenario(check_cluster, nodes=5, drive_model="none")

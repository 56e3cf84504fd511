# Bug: K362
"""A write beyond the kernel's size passes over another mount's fsynced record. Before its reply,
another thread stores to that page and writes it back. The next store must not zero the record.

The control waits for the write before the first store.
"""

import ctypes
import mmap
import os
import time

from harness.calls import start_thread
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RECORD_BYTES = 30, 100
SYNC_FILE_RANGE_WRITE = 2


def is_record_lost(mounts, index):
    path, remote_path = (f"{mount}/records-{index}" for mount in mounts)
    write_file(path, b"H" * RECORD_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, mmap.PAGESIZE, protection, mmap.MAP_SHARED, descriptor, 0)
    direct = os.open(path, os.O_RDONLY | os.O_DIRECT)
    os.pread(descriptor, RECORD_BYTES, 0)
    write_file(remote_path, b"B" * RECORD_BYTES, os.O_APPEND)
    assert os.pread(direct, RECORD_BYTES, RECORD_BYTES) == b"B" * RECORD_BYTES
    write = start_thread(os.pwrite, descriptor, b"A" * RECORD_BYTES, 2 * RECORD_BYTES)
    if IS_CONTROL:
        write.result(60)
    # The write drops the padded page, and then waits 15 ms for readers.
    time.sleep(0.003 + 0.001 * (index % 10))
    ctypes.memset(address, ord("S"), 4)
    LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
    write.result(60)
    ctypes.memset(address, ord("T"), 4)
    os.fsync(descriptor)
    return read_file(remote_path).count(b"B") != RECORD_BYTES


def check_records(cluster):
    lost_count = sum(is_record_lost(cluster.mounts, index) for index in range(FILE_COUNT))
    return lost_count and f"{lost_count} of {FILE_COUNT} files lost the other mount's record"


run_scenario(check_records, nodes=5, drive_model="none")

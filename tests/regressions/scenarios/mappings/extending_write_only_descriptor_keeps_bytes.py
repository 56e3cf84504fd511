# Bug: K603
"""Extending writes through an O_WRONLY descriptor survive the mount's own write-back.

One thread writes a record at the end of the file, and then marks it through a mapping. It calls
neither msync nor fsync before the end. It needs Linux 6.17 or 6.18. With --control, the file is
extended with ftruncate first. With --read-write, the writes use the O_RDWR descriptor, which is
the documented limit.
"""

import ctypes
import mmap
import os
import sys
import time

from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, MAX_RECORD_COUNT, DURATION_SECONDS = 64, 500_000, 30
MARK = b"COMPLETE"


def create_record(index):
    return b"PENDING." + b"%07d|" % index * 7


def check_records(cluster):
    path, remote_path = (f"{mount}/records" for mount in cluster.mounts)
    write_file(path, create_record(0))
    mapped = os.open(path, os.O_RDWR)
    if IS_CONTROL:
        os.ftruncate(mapped, MAX_RECORD_COUNT * RECORD_BYTES)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, 32 * MIB, protection, mmap.MAP_SHARED, mapped, 0)
    ctypes.memmove(address, MARK, len(MARK))
    writer = mapped if "--read-write" in sys.argv else os.open(path, os.O_WRONLY)
    record_count, deadline = 1, time.monotonic() + DURATION_SECONDS
    while record_count < MAX_RECORD_COUNT and time.monotonic() < deadline:
        offset = record_count * RECORD_BYTES
        assert os.pwrite(writer, create_record(record_count), offset) == RECORD_BYTES
        ctypes.memmove(address + offset, MARK, len(MARK))
        record_count += 1
    os.fsync(writer)
    content = read_file(remote_path)
    records = [
        content[offset : offset + RECORD_BYTES]
        for offset in range(0, record_count * RECORD_BYTES, RECORD_BYTES)
    ]
    bad_indexes = [
        index
        for index, record in enumerate(records)
        if record != MARK + create_record(index)[len(MARK) :]
    ]
    log(f"{record_count=} {bad_indexes=}")
    if bad_indexes:
        return (
            f"fsync succeeded, but {len(bad_indexes)} of {record_count} records are wrong; record"
            f" {bad_indexes[0]} is {records[bad_indexes[0]][:24]}..."
        )


run_scenario(check_records)

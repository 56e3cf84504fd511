# Bug: K350
"""A thread appends and fsyncs while another waits for a lock, whose holder on another mount has
appended. Once both calls have returned, the mapping must show the mount's own record.

With --control, an fstat precedes the load.
"""

import ctypes
import fcntl
import mmap
import os
import time

from harness.calls import start_thread
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, FILE_COUNT = 100, 100


def append_record(descriptor, delay_seconds):
    time.sleep(delay_seconds)
    os.write(descriptor, b"A" * RECORD_BYTES)
    os.fsync(descriptor)


def is_record_hidden(mounts, index):
    path, remote_path = (f"{mount}/log-{index}" for mount in mounts)
    write_file(path, b"0" * RECORD_BYTES)
    descriptor, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    address = LIBC.mmap(None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    holder = os.open(remote_path, os.O_WRONLY | os.O_APPEND)
    fcntl.flock(holder, fcntl.LOCK_EX)
    os.write(holder, b"B" * RECORD_BYTES)
    os.fsync(holder)
    os.pread(descriptor, RECORD_BYTES, 0)
    lock = start_thread(fcntl.flock, descriptor, fcntl.LOCK_EX)
    # The delays cover the time from before the grant to after its reply.
    append = start_thread(append_record, appender, 0.001 * (index % 25))
    time.sleep(0.005)
    os.close(holder)
    lock.result(60)
    append.result(60)
    if IS_CONTROL:
        os.fstat(descriptor)
    actual = ctypes.string_at(address, 3 * RECORD_BYTES)
    os.close(appender)
    os.close(descriptor)
    return actual != read_file(remote_path)


def check_cluster(cluster):
    if count := sum(is_record_hidden(cluster.mounts, index) for index in range(FILE_COUNT)):
        return f"{count} of {FILE_COUNT} mappings lack a record after the lock and the append"


run_scenario(check_cluster, nodes=5, drive_model="none")

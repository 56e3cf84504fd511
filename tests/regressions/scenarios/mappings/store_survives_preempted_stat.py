# Bug: K710
"""A store must survive another process's `stat` that learns of an earlier remote truncation.

A mount has cached a file and closed it, and another mount shortens it. A process with a low
priority calls `stat`, and shares its CPU with a busy one. Meanwhile a third process opens, extends
and maps the file, and stores to it. With `--write`, the record is written with `pwrite` and synced
instead, and the store changes another byte of its page. The control waits for the `stat` before
the open.
"""

import ctypes
import mmap
import os
import signal
import struct
import sys
import time

from harness.calls import wait_until
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, SIZE_BYTES, RECORD = 4, 256 * MIB, b"record"
RECORD_OFFSET = 100
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, STATX_SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


def get_kernel_size(descriptor):
    """Return the size that the kernel has cached, without a request to the mount."""
    buffer = ctypes.create_string_buffer(256)
    assert not LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, buffer)
    return struct.unpack_from("Q", buffer, STATX_SIZE_OFFSET)[0]


def start_on_last_cpu(function):
    if (pid := os.fork()) == 0:
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        function()
        os._exit(0)
    return pid


def occupy_cpu():
    while True:
        pass


def run_round(path, other_path):
    """Return the bytes that the other mount reads where `RECORD` has been stored and synced."""
    write_file(other_path, b"")
    os.truncate(other_path, SIZE_BYTES)
    with open(path, "r+b", buffering=0) as file:
        while file.read(MIB):
            pass
    path_descriptor = os.open(path, os.O_PATH)
    time.sleep(0.3)
    os.truncate(other_path, RECORD_OFFSET)

    busy_pid = start_on_last_cpu(occupy_cpu)
    stat_pid = start_on_last_cpu(lambda: (os.nice(19), os.stat(path)))
    assert wait_until(lambda: get_kernel_size(path_descriptor) == RECORD_OFFSET, 30, 0.001)
    if IS_CONTROL:
        os.waitpid(stat_pid, 0)
    with open(path, "r+b", buffering=0) as file:
        file.truncate(mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            if "--write" in sys.argv:
                os.pwrite(file.fileno(), RECORD, RECORD_OFFSET)
                os.fsync(file.fileno())
                mapping[0] = 1
            else:
                mapping[RECORD_OFFSET : RECORD_OFFSET + len(RECORD)] = RECORD
            os.kill(busy_pid, signal.SIGKILL)
            os.waitpid(busy_pid, 0)
            if not IS_CONTROL:
                os.waitpid(stat_pid, 0)
            mapping.flush()
        os.fsync(file.fileno())
    os.close(path_descriptor)
    actual = read_file(other_path)[RECORD_OFFSET : RECORD_OFFSET + len(RECORD)]
    os.unlink(path)
    return actual


def check_cluster(cluster) -> str | None:
    results = [
        run_round(*(f"{mount}/{index}" for mount in cluster.mounts)) for index in range(ROUND_COUNT)
    ]
    if wrong_results := [actual for actual in results if actual != RECORD]:
        return (
            f"after a successful msync and fsync, {len(wrong_results)} of {ROUND_COUNT} files "
            f"have {set(wrong_results)}, expected {RECORD}"
        )
    return None


run_scenario(check_cluster, nodes=5)

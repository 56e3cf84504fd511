# Bug: K603
"""Extending writes keep their bytes while another process stores to the last page and writes it
back. Only Linux 6.17 to 7.2 zeroes them. The records have zeros of their own, and some need several
requests. With --unknown-caller, the mount has its own pid namespace.

The mounts see an old release in `uname`, so that later kernels also run their compensation.
"""

import ctypes
import mmap
import os
import sys
import time
from random import Random

from harness.cluster import log
from harness.files import MIB, read_file, write_all, write_file
from harness.libc import LIBC
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

DURATION_SECONDS, MAX_FILE_BYTES, HEADER = 5, 32 * MIB, b"header"
SYNC_FILE_RANGE_WRITE, UNAME26 = 2, 0x20000


def write_back_last_page(descriptor, end_offset):
    """Repeat the value of the last written byte, which makes its page dirty."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, MAX_FILE_BYTES, protection, mmap.MAP_SHARED, descriptor, 0)
    zero = ctypes.c_long(0)
    while offset := end_offset.value:
        ctypes.memmove(address + offset - 1, b"\n", 1)
        LIBC.sync_file_range(descriptor, zero, zero, SYNC_FILE_RANGE_WRITE)


def create_record(random):
    length_bytes = random.randint(1, random.choice((40,) * 30 + (9000,) * 3 + (2 * MIB,)))
    return random.randbytes(length_bytes).replace(b"\1", b"\0") + random.choice((b"\n", b"\0\n"))


def check_records(cluster):
    path, remote_path = (f"{mount}/records" for mount in cluster.mounts)
    if "--unknown-caller" in sys.argv:
        path = start_isolated_mount(cluster) + "/records"
    random, expected = Random(1), bytearray(HEADER + b"\n")
    write_file(path, expected)
    descriptor = os.open(path, os.O_RDWR)
    os.lseek(descriptor, 0, os.SEEK_END)
    end_offset = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
    end_offset.value = len(expected)
    if (pid := os.fork()) == 0:
        write_back_last_page(descriptor, end_offset)
        os._exit(0)
    record_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline and len(expected) < MAX_FILE_BYTES - 3 * MIB:
        write_all(descriptor, record := create_record(random))
        expected += record
        end_offset.value, record_count = len(expected), record_count + 1
    end_offset.value = 0
    assert os.waitpid(pid, 0)[1] == 0
    os.fsync(descriptor)
    log(f"{record_count=}")
    violations = []
    for name, actual in (("its own", read_file(path)), ("another", read_file(remote_path))):
        if actual != expected:
            count = sum(a != b for a, b in zip(actual, expected, strict=True))
            violations.append(f"fsync succeeded, but {count} bytes are wrong on {name} mount")
    return violations


assert LIBC.personality(UNAME26) != -1
run_scenario(check_records, nodes=5, drive_model="none")

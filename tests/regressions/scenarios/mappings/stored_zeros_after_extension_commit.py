# Bug: K276
"""One mount extends a mapped file by each kind of call, beside processes that follow its size.
It stores a record, syncs, clears half of it and syncs again. No call may fail or lose a byte.

With --control, nobody follows the size.
"""

import ctypes
import mmap
import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT = 100, 50
EXTENSIONS = {
    "ftruncate": os.ftruncate,
    "fallocate": lambda descriptor, size_bytes: os.posix_fallocate(descriptor, 0, size_bytes),
    "pwrite": lambda descriptor, size_bytes: os.pwrite(descriptor, b"\0", size_bytes - 1),
}
FOLLOWERS = (
    os.fstat,
    lambda descriptor: os.pread(descriptor, 1 << 20, 0),
    lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
)


def follow_size(call, descriptor, stop_event):
    while not IS_CONTROL and not stop_event.wait(0.0002):
        call(descriptor)


def store_records(descriptor, extend_file):
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    size_bytes = RECORD_BYTES * RECORD_COUNT
    address = LIBC.mmap(None, size_bytes, protection, mmap.MAP_SHARED, descriptor, 0)
    for offset in range(0, size_bytes, RECORD_BYTES):
        extend_file(descriptor, offset + RECORD_BYTES)
        for value, length_bytes in ((ord("A"), RECORD_BYTES), (0, RECORD_BYTES // 2)):
            ctypes.memset(address + offset, value, length_bytes)
            os.fsync(descriptor)


def check_extension(mounts, name):
    write_file(f"{mounts[0]}/{name}", b"")
    descriptor, stop_event = os.open(f"{mounts[0]}/{name}", os.O_RDWR), multiprocessing.Event()
    for call in FOLLOWERS:
        multiprocessing.Process(target=follow_size, args=(call, descriptor, stop_event)).start()
    outcome = get_outcome(store_records, descriptor, EXTENSIONS[name])
    stop_event.set()
    expected = b"A" * (RECORD_BYTES // 2)
    if outcome != "ok":
        return f"{name}: a call failed with {outcome}"
    if read_file(f"{mounts[1]}/{name}") != expected.rjust(RECORD_BYTES, b"\0") * RECORD_COUNT:
        return f"{name}: the file lacks fsynced stores"


def check_cluster(cluster):
    return list(filter(None, (check_extension(cluster.mounts, name) for name in EXTENSIONS)))


run_scenario(check_cluster, nodes=5, drive_model="none")

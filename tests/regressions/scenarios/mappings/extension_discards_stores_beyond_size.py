# Bug: K276
"""A process stores beyond the size, in the last page of its mapping, as fsx does. After ftruncate
has extended the file, the new range has those bytes instead of zeros.
With --control, fallocate extends the file.
"""

import ctypes
import mmap
import os

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OLD_SIZE_BYTES = 500


def check_extension(cluster, size_bytes):
    paths = [f"{mount}/file-{size_bytes}" for mount in cluster.mounts]
    write_file(paths[0], b"A" * OLD_SIZE_BYTES)
    descriptor = os.open(paths[0], os.O_RDWR)
    with mmap.mmap(descriptor, OLD_SIZE_BYTES) as mapping:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        ctypes.memset(address + OLD_SIZE_BYTES, ord("X"), 100)
        if IS_CONTROL:
            os.posix_fallocate(descriptor, 0, size_bytes)
        else:
            os.ftruncate(descriptor, size_bytes)
        os.fsync(descriptor)
    os.close(descriptor)
    if count := read_file(paths[1]).count(b"X"):
        return f"the extension to size_bytes={size_bytes} has {count} nonzero bytes"


def check_cluster(cluster):
    return list(filter(None, (check_extension(cluster, size) for size in (1000, 8192))))


run_scenario(check_cluster, nodes=5, drive_model="none")

# Bug: K271
"""A hole that another mount punches at the end of a buffered write shortens the file.

A hole never changes the size, so both orders of the two calls give the same size. The next append
then has a wrong offset. With --control the writer's own mount punches the hole.
"""

import ctypes
import os
import time

from harness.files import KIB
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
SIZE_BYTES, HOLE_OFFSET = 64 * KIB, 16 * KIB


def punch_hole(path, offset, length_bytes):
    descriptor = os.open(path, os.O_WRONLY)
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    assert LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length_bytes)) == 0
    os.close(descriptor)


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"A" * SIZE_BYTES)
    time.sleep(0.1)
    punch_hole(paths[0 if IS_CONTROL else 1], HOLE_OFFSET, SIZE_BYTES - HOLE_OFFSET)
    os.fsync(descriptor)
    os.close(descriptor)
    sizes_bytes = [os.stat(path).st_size for path in paths]
    if set(sizes_bytes) != {SIZE_BYTES}:
        return f"the mounts report the sizes {sizes_bytes} after an fsync of {SIZE_BYTES} bytes"


run_scenario(check_cluster, timeout=60, nodes=5)

# Bug: K1
"""After `ftruncate` has extended a file, an overwrite of 1 MiB through io_submit is appended, if
its thread's next io_submit appends the same bytes with RWF_APPEND. All calls succeed.

With --control, the two writes have different bytes.
"""

import ctypes
import mmap
import os

from harness.files import MIB, read_file
from harness.libc import AIO_CONTEXT, IO_SETUP, call_kernel, overwrite_and_append
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, FILE_COUNT = MIB, 10


def check_cluster(cluster):
    expected, wrong_contents = b"nr" if IS_CONTROL else b"nn", []
    call_kernel(IO_SETUP, 2, ctypes.addressof(AIO_CONTEXT))
    header, record = ((ctypes.c_char * MIB).from_buffer(mmap.mmap(-1, MIB)) for _ in expected)
    header.raw, record.raw = (bytes([value]) * MIB for value in expected)
    for index in range(FILE_COUNT):
        path, other_path = (f"{mount}/{index}" for mount in cluster.mounts)
        with open(path, "wb", 0) as file:
            file.truncate(BLOCK_BYTES)
            overwrite_and_append(file.fileno(), header, record, BLOCK_BYTES)
            os.fsync(file.fileno())
        if (content := read_file(other_path)[::BLOCK_BYTES]) != expected:
            wrong_contents.append(content)
    if wrong_contents:
        return f"{len(wrong_contents)} files have the blocks {set(wrong_contents)}, not {expected}"


run_scenario(check_cluster, nodes=5)

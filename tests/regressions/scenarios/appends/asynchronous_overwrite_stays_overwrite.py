# Bug: K1
"""An overwrite through io_submit is appended instead, if its thread's next io_submit appends the
same bytes with RWF_APPEND. Both writes and `fsync` succeed, and the old bytes stay.

With --control, the two writes have different bytes.
"""

import ctypes
import os

from harness.files import read_file
from harness.libc import overwrite_and_append, write_asynchronously
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_BYTES, FILE_COUNT = 4096, 20


def check_cluster(cluster):
    expected, wrong_contents = b"nr" if IS_CONTROL else b"nn", []
    old_header, header, record = (
        ctypes.create_string_buffer(bytes([value]) * BLOCK_BYTES) for value in b"o" + expected
    )
    for index in range(FILE_COUNT):
        path, other_path = (f"{mount}/{index}" for mount in cluster.mounts)
        with open(path, "wb", 0) as file:
            write_asynchronously(file.fileno(), ctypes.addressof(old_header), BLOCK_BYTES, 0)
            overwrite_and_append(file.fileno(), header, record, BLOCK_BYTES)
            os.fsync(file.fileno())
        if (content := read_file(other_path)[::BLOCK_BYTES]) != expected:
            wrong_contents.append(content)
    if wrong_contents:
        return f"{len(wrong_contents)} files have the blocks {set(wrong_contents)}, not {expected}"


run_scenario(check_cluster, nodes=5)

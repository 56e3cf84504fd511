# Bug: K107
"""A mount with buffered writes reports the end of a committed write that another mount has
truncated.
"""

import fcntl
import os
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

OLD_SIZE_BYTES, NEW_SIZE_BYTES = 16 * MIB, 3 * MIB


def test_remote_truncation(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    writer = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.pwrite(writer, b"a" * 100, OLD_SIZE_BYTES - 100)
    # The full stripes commit at once, with the write above. The remainder stays buffered for 2 s.
    os.pwrite(writer, b"b" * (2 * MIB + 100), 0)
    if IS_CONTROL:
        os.fsync(writer)
    while os.stat(other_path).st_size != OLD_SIZE_BYTES:
        time.sleep(0.01)
    os.truncate(other_path, NEW_SIZE_BYTES)

    reader = os.open(path, os.O_RDONLY)
    fcntl.flock(reader, fcntl.LOCK_SH)
    size_bytes, data = os.lseek(reader, 0, os.SEEK_END), os.pread(reader, 8, OLD_SIZE_BYTES - 8)
    os.fsync(writer)
    if size_bytes != NEW_SIZE_BYTES or data:
        return (
            f"after an open and a lock, SEEK_END returned {size_bytes} and a read there {data};"
            f" after fsync the size is {os.fstat(reader).st_size}"
        )


run_scenario(test_remote_truncation, nodes=6)

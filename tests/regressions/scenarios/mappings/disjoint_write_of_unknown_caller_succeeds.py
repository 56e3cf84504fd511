# Bug: K1
"""On a mount in its own pid namespace, a write fails with EINTR if another mount has stored to
other bytes of that page. The C library does not repeat it, and discards its buffer.

With --control, the mount shares its callers' pid namespace.
"""

import ctypes
import errno
import mmap

from harness.files import read_file
from harness.libc import LIBC
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

PART_BYTES = 100
LIBC.fopen.restype = ctypes.c_void_p


def check_cluster(cluster):
    path, other_path = f"{start_isolated_mount(cluster)}/file", f"{cluster.mounts[0]}/file"
    with open(other_path, "w+b") as file:
        stream = ctypes.c_void_p(LIBC.fopen(path.encode(), b"r+"))
        LIBC.fputs(b"0" * PART_BYTES, stream)
        file.truncate(2 * PART_BYTES)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[PART_BYTES:] = b"1" * PART_BYTES
    if LIBC.fclose(stream):
        outcome, count = errno.errorcode[ctypes.get_errno()], read_file(other_path).count(b"0")
        return f"fclose failed with {outcome}, and the file has {count} of its {PART_BYTES} bytes"


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K173
"""Another mount tries to take the quota of a buffered, extending write. Punching a hole over the
end of that write then shrinks the file, despite FALLOC_FL_KEEP_SIZE.
With --control, the quota has room for both.
"""

import ctypes
import os

from harness.calls import get_outcome
from harness.files import KIB, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, HOLE_OFFSET = 64 * KIB, 16 * KIB
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin(
        "quota set --path", directory, "--bytes", (200 if IS_CONTROL else 100) * KIB
    )
    descriptor = os.open(f"{directory}/image", os.O_WRONLY | os.O_CREAT)
    assert os.pwrite(descriptor, b"A" * SIZE_BYTES, 0) == SIZE_BYTES
    outcome = get_outcome(write_file, f"{other_directory}/filler", b"x" * SIZE_BYTES)
    assert outcome == ("ok" if IS_CONTROL else "EDQUOT"), outcome
    assert os.fstat(descriptor).st_size == SIZE_BYTES
    hole = ctypes.c_long(HOLE_OFFSET), ctypes.c_long(SIZE_BYTES - HOLE_OFFSET)
    assert LIBC.fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, *hole) == 0
    os.fsync(descriptor)
    os.close(descriptor)
    if (size_bytes := os.stat(f"{other_directory}/image").st_size) != SIZE_BYTES:
        return f"the fsynced file has {size_bytes} bytes, expected {SIZE_BYTES}"


run_scenario(check_cluster, nodes=5)

# Bug: K902
"""A range that `fallocate` has reserved can be written on a full cluster, also in a clone.

With --control, the range is punched before `fallocate`.
"""

import ctypes
import itertools
import os

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.commands import check_command
from harness.files import MIB, generate_bytes, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

PUNCH_HOLE, WRITE_TIMEOUT = 0x03, 120


def check_reserved_writes(cluster):
    mount, block = cluster.mounts[0], generate_bytes(1, MIB)
    status = os.statvfs(mount)
    size_bytes = int(status.f_bavail * status.f_frsize * 0.3) // MIB * MIB
    write_file(f"{mount}/source", block * (size_bytes // MIB))
    check_command("cp", "--reflink=auto", "--sparse=auto", f"{mount}/source", f"{mount}/clone")
    assert cluster.get_json("fsck")["live_bytes"] == size_bytes, "cp has not shared bytes"

    descriptor = os.open(f"{mount}/clone", os.O_WRONLY)
    if IS_CONTROL:
        length = ctypes.c_long(size_bytes)
        assert LIBC.fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(0), length) == 0
    os.posix_fallocate(descriptor, 0, size_bytes)
    for index in itertools.count():
        if (outcome := get_outcome(write_file, f"{mount}/{index}", block)) != "ok":
            break
    log(f"{outcome} after {index} MiB")
    assert outcome == "ENOSPC"

    def write_reserved_range():
        for _ in range(size_bytes // MIB):
            assert os.write(descriptor, block) == MIB
        os.fsync(descriptor)

    if (outcome := Call(write_reserved_range).wait_for_outcome(WRITE_TIMEOUT)) != "ok":
        cluster.log_admin("status")
        return f"writing {size_bytes} reserved bytes of a clone gave {outcome}"


run_scenario(check_reserved_writes, shards=1, mounts=1, drive_size="32MiB", drive_model="none")

# Bug: K666
"""A range that `fallocate` has reserved can be written, or `fallocate` gives ENOSPC.

A file takes 60% of the cluster. FALLOC_FL_ZERO_RANGE on its clone reserves another 60%, because the
shard assumes that the replaced bytes become free. `--control` punches the range first, and then
gets ENOSPC from the same call.
"""

import ctypes
import errno
import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.commands import check_command
from harness.files import MIB, generate_bytes, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

PUNCH_HOLE, ZERO_RANGE, STALL_TIMEOUT = 0x03, 0x10, 75


def allocate_range(descriptor, mode, length_bytes):
    """Return "ok" or the errno name."""
    failed = LIBC.fallocate(descriptor, mode, ctypes.c_long(0), ctypes.c_long(length_bytes))
    return errno.errorcode[ctypes.get_errno()] if failed else "ok"


def check_reserved_writes(cluster):
    mount, block = cluster.mounts[0], generate_bytes(1, MIB)
    status = os.statvfs(mount)
    block_count = int(status.f_bavail * status.f_frsize * 0.6) // MIB
    write_file(f"{mount}/source", block * block_count)
    check_command("cp", "--reflink=auto", "--sparse=auto", f"{mount}/source", f"{mount}/clone")
    assert cluster.get_json("fsck")["live_bytes"] == block_count * MIB, "cp has not shared bytes"

    descriptor, written_count = os.open(f"{mount}/clone", os.O_WRONLY), 0
    if IS_CONTROL:
        assert allocate_range(descriptor, PUNCH_HOLE, block_count * MIB) == "ok"
    outcome = allocate_range(descriptor, ZERO_RANGE, block_count * MIB)
    log(f"ZERO_RANGE of {block_count} MiB: {outcome}")
    if outcome == "ENOSPC":
        return None

    def write_reserved_range():
        nonlocal written_count
        while written_count < block_count:
            os.write(descriptor, block)
            written_count += 1
        os.fsync(descriptor)

    call, previous_count, progress_time = Call(write_reserved_range), -1, 0
    while (outcome := call.wait_for_outcome(2)) == "pending":
        if written_count != previous_count:
            previous_count, progress_time = written_count, time.monotonic()
        elif time.monotonic() - progress_time > STALL_TIMEOUT:
            outcome = f"blocked for {STALL_TIMEOUT} s"
            break
    if outcome != "ok":
        cluster.log_admin("status")
        return f"a write at {written_count} of {block_count} reserved MiB: {outcome}"


run_scenario(check_reserved_writes, shards=1, drive_size="32MiB", drive_model="none")

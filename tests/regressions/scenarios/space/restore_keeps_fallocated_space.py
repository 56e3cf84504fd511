# Bug: K667
"""Writes into a range that `fallocate` has reserved complete, also after `trash restore`.

The trash counts as free space, so `fallocate` can reserve it. `trash restore` then makes the same
space live again without a check. A correct system may refuse the restore. `--control` omits it.
"""

import os
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, STALL_TIMEOUT = 8 * MIB, 90


def get_available_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def check_reserved_writes(cluster):
    mount = cluster.mounts[0]
    capacity_bytes = get_available_bytes(mount)
    os.mkdir(f"{mount}/old")
    paths = [f"{mount}/old/{index}" for index in range(int(capacity_bytes * 0.55) // FILE_BYTES)]
    for path in paths:
        write_file(path, generate_bytes(path, FILE_BYTES))
    for path in paths:
        os.unlink(path)
    assert wait_until(lambda: get_available_bytes(mount) > capacity_bytes * 0.95, 60)

    reserved_bytes, written_bytes = int(capacity_bytes * 0.6) // MIB * MIB, 0
    descriptor = os.open(f"{mount}/new", os.O_CREAT | os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, reserved_bytes)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.log_admin(f"trash restore {mount}/old")

    def write_reserved_range():
        nonlocal written_bytes
        while written_bytes < reserved_bytes:
            written_bytes += os.write(descriptor, b"x" * MIB)
        os.fsync(descriptor)

    call, previous_bytes, progress_time = Call(write_reserved_range), -1, 0
    while (outcome := call.wait_for_outcome(2)) == "pending":
        if written_bytes != previous_bytes:
            previous_bytes, progress_time = written_bytes, time.monotonic()
        elif time.monotonic() - progress_time > STALL_TIMEOUT:
            outcome = f"blocked for {STALL_TIMEOUT} s"
            break
    log(f"outcome={outcome} written_bytes={written_bytes} reserved_bytes={reserved_bytes}")
    if outcome != "ok":
        cluster.log_admin("status")
        return f"a write at {written_bytes} of {reserved_bytes} reserved bytes: {outcome}"


run_scenario(check_reserved_writes, shards=1, drive_size="64MiB", drive_model="none")

# Bug: K665
"""A write that fits into a quota finishes while other processes overwrite files of that quota.

A user has 4 MiB left. Processes on one mount keep overwriting that user's files in place, which
needs no quota. Another mount writes a new file of 1 MiB. There is no fault.
With --control, the user has 1 GiB left.
"""

import multiprocessing
import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import KIB, MIB, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

USER, FILE_COUNT, FILE_BYTES, RECORD_BYTES = 1500, 4, 8 * MIB, 256 * KIB
HEADROOM_BYTES = 1024 * MIB if IS_CONTROL else 4 * MIB
WRITE_TIMEOUT = 30


def overwrite_file(path):
    """Overwrite at most 5 MiB a second."""
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        for offset in range(0, FILE_BYTES, RECORD_BYTES):
            os.pwrite(descriptor, b"y" * RECORD_BYTES, offset)
            time.sleep(0.05)


def write_as_user(path, size_bytes):
    LIBC.setfsuid(USER)
    write_file(path, b"x" * size_bytes)


def check_new_write(cluster):
    os.mkdir(f"{cluster.mounts[0]}/team")
    os.chmod(f"{cluster.mounts[0]}/team", 0o777)
    paths = [f"{cluster.mounts[0]}/team/table-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        assert Call(write_as_user, path, FILE_BYTES).wait_for_outcome(60) == "ok"
    limit_bytes = FILE_COUNT * FILE_BYTES + HEADROOM_BYTES
    cluster.check_admin(f"quota set --user {USER} --bytes {limit_bytes}")
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=overwrite_file, args=(path,)) for path in paths]
    for process in processes:
        process.start()
    time.sleep(3)
    for index in range(3):
        start_time = time.monotonic()
        call = Call(write_as_user, f"{cluster.mounts[1]}/team/new-{index}", MIB)
        outcome = call.wait_for_outcome(WRITE_TIMEOUT)
        log(f"new file {index}: {outcome} after {time.monotonic() - start_time:.1f} s")
        if outcome != "ok":
            log(cluster.format_status())
            break
    for process in processes:
        process.kill()
    if outcome != "ok":
        log("after the overwrites have ended:", call.wait_for_outcome(10))
        return f"a write of 1 MiB that fits into the quota is {outcome} after {WRITE_TIMEOUT} s"
    return None


run_scenario(check_new_write, nodes=5, shards=1, drives_per_node=2, drive_size="256MiB")

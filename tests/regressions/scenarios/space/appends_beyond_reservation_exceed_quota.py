# Bug: K662
"""Appends to files with a small `FALLOC_FL_KEEP_SIZE` reservation are accepted far beyond it,
although their quota is used up. No fault is injected.

With --control, the same bytes are written at explicit offsets.
"""

import ctypes
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import KIB, MIB
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RESERVED_BYTES, RECORD_BYTES, FALLOC_FL_KEEP_SIZE = 8, 256 * KIB, 128 * KIB, 1
LIMIT_BYTES = FILE_COUNT * RESERVED_BYTES


def check_quota(cluster):
    directory = f"{cluster.mounts[0]}/team"
    os.mkdir(directory)
    cluster.check_admin(f"quota set --path {directory} --bytes {LIMIT_BYTES // KIB}KiB")
    flags = os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND)
    descriptors = [os.open(f"{directory}/log-{index}", flags) for index in range(FILE_COUNT)]
    for descriptor in descriptors:
        arguments = ctypes.c_long(0), ctypes.c_long(RESERVED_BYTES)
        assert LIBC.fallocate(descriptor, FALLOC_FL_KEEP_SIZE, *arguments) == 0
    time.sleep(4)

    def write_records(descriptor):
        for _ in range(400):
            os.write(descriptor, b"x" * RECORD_BYTES)

    for descriptor in descriptors:
        outcome = get_outcome(write_records, descriptor)
        os.fsync(descriptor)
        log(f"outcome={outcome} size_kib={os.fstat(descriptor).st_size // KIB}")
    used_bytes = cluster.get_quotas()["/team"]["used_bytes"]
    log(result := f"the tree uses {used_bytes / MIB} MiB of its limit of {LIMIT_BYTES / MIB} MiB")
    return result if used_bytes > LIMIT_BYTES else None


run_scenario(
    check_quota,
    nodes=5,
    drives_per_node=1,
    shards=1,
    mounts=1,
    drive_size="2GiB",
    zone_size="16MiB",
)

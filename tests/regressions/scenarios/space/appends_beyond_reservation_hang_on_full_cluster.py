# Bug: K662
"""On a full cluster, appends to files with a small `FALLOC_FL_KEEP_SIZE` reservation are accepted
far beyond it. They use up the reserve, and then fsync never returns. No fault is injected.

With --control, the same bytes are written at explicit offsets.
"""

import ctypes
import os
import time

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.files import KIB, MIB, fill_drives
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RESERVED_BYTES, RECORD_BYTES, FALLOC_FL_KEEP_SIZE = 160, 256 * KIB, 128 * KIB, 1
THREAD_COUNT, HANG_TIMEOUT = 8, 90


def check_appends(cluster):
    mount, written_sizes = cluster.mounts[0], []
    flags = os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND)
    descriptors = [os.open(f"{mount}/log-{index}", flags) for index in range(FILE_COUNT)]
    for descriptor in descriptors:
        arguments = ctypes.c_long(0), ctypes.c_long(RESERVED_BYTES)
        assert LIBC.fallocate(descriptor, FALLOC_FL_KEEP_SIZE, *arguments) == 0
    fill_drives(mount)
    log(f"available_bytes={cluster.get_status()['available_bytes']}")

    def write_records(descriptor):
        for _ in range(32):
            written_sizes.append(os.write(descriptor, b"x" * RECORD_BYTES))

    def write_logs(first_index):
        for descriptor in descriptors[first_index::THREAD_COUNT]:
            get_outcome(write_records, descriptor)
            os.fsync(descriptor)

    calls = [Call(write_logs, index) for index in range(THREAD_COUNT)]
    deadline = time.monotonic() + HANG_TIMEOUT
    outcomes = {call.wait_for_outcome(deadline - time.monotonic()) for call in calls}
    result = (
        f"{sum(written_sizes) // MIB} MiB were accepted with"
        f" {FILE_COUNT * RESERVED_BYTES // MIB} MiB reserved; outcomes={outcomes},"
        f" empty_zone_count={cluster.get_status()['empty_zone_count']}"
    )
    log(result, cluster.format_status())
    return None if outcomes == {"ok"} else result


run_scenario(
    check_appends,
    nodes=6,
    shards=1,
    drives_per_node=1,
    mounts=1,
    drive_size="256MiB",
    zone_size="2MiB",
)

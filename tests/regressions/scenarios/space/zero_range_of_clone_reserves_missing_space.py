# Bug: K666
"""`FALLOC_FL_ZERO_RANGE` on copies that `copy_file_range` has made reserves more than the cluster
holds. Writes to the reserved ranges then never commit. No fault is injected.

With --control, the files are empty, and `fallocate` gives ENOSPC in time.
"""

import ctypes
import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import MIB, write_all, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, FALLOC_FL_ZERO_RANGE, HANG_TIMEOUT = 200 * MIB, 16, 90


def check_reservations(cluster):
    mount, data, reserved_descriptors = cluster.mounts[0], b"x" * FILE_BYTES, []
    write_file(f"{mount}/original", data)
    source = os.open(f"{mount}/original", os.O_RDONLY)
    time.sleep(2)
    available_mib = cluster.get_status()["available_bytes"] // MIB
    for index in range(4):
        descriptor = os.open(f"{mount}/copy-{index}", os.O_CREAT | os.O_WRONLY)
        if not IS_CONTROL:
            assert os.copy_file_range(source, descriptor, FILE_BYTES, 0, 0) == FILE_BYTES
        arguments = ctypes.c_long(0), ctypes.c_long(FILE_BYTES)
        if LIBC.fallocate(descriptor, FALLOC_FL_ZERO_RANGE, *arguments) == 0:
            reserved_descriptors.append(descriptor)
        time.sleep(1)

    def write_reserved_ranges():
        for descriptor in reserved_descriptors:
            write_all(descriptor, data)
            os.fsync(descriptor)

    outcome = Call(write_reserved_ranges).wait_for_outcome(HANG_TIMEOUT)
    result = (
        f"{len(reserved_descriptors) * FILE_BYTES // MIB} MiB were reserved with"
        f" {available_mib} MiB available; writing them: {outcome}"
    )
    log(result, cluster.format_status())
    return None if outcome == "ok" else result


run_scenario(check_reservations, nodes=6, shards=1, drives_per_node=1, mounts=1)

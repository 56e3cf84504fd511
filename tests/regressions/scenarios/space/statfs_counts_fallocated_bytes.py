# Bug: K670
"""`statfs` shows no space that `fallocate` has reserved, and none while writes get ENOSPC.

One file reserves 90% of the available bytes, and other files then fill the cluster. `--control`
writes that file instead of reserving it.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB, fill_drives, write_all
from harness.scenario import IS_CONTROL, run_scenario


def get_available_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def check_statfs(cluster):
    mount, violations = cluster.mounts[0], []
    capacity_bytes = get_available_bytes(mount)
    file_bytes = int(capacity_bytes * 0.9) // MIB * MIB
    descriptor = os.open(f"{mount}/large", os.O_CREAT | os.O_WRONLY)
    if IS_CONTROL:
        for _ in range(file_bytes // MIB):
            write_all(descriptor, b"x" * MIB)
    else:
        os.posix_fallocate(descriptor, 0, file_bytes)
    os.close(descriptor)
    time.sleep(10)
    available_bytes = min(map(get_available_bytes, cluster.mounts))
    log(f"capacity_bytes={capacity_bytes} file_bytes={file_bytes} f_bavail={available_bytes} bytes")
    if available_bytes > capacity_bytes * 0.2:
        violations.append(
            f"statfs shows {available_bytes} of {capacity_bytes} bytes available "
            f"after the allocation of {file_bytes}"
        )
    fill_drives(mount)
    cluster.log_admin("status")
    available_bytes = min(map(get_available_bytes, cluster.mounts))
    if available_bytes > capacity_bytes * 0.1:
        violations.append(f"statfs shows {available_bytes} bytes while 32 KiB get ENOSPC")
    return violations


run_scenario(check_statfs, shards=1, drive_size="64MiB", drive_model="none")

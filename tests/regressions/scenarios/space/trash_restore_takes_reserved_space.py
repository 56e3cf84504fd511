# Bug: K667
"""`trash restore` takes the space that `fallocate` has reserved. Writes to the reserved range then
never commit. No fault is injected.

With --control, the deleted file stays in the trash.
"""

import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

HANG_TIMEOUT = int(os.environ.get("HANG_TIMEOUT", 90))


def check_reservation(cluster):
    mount, data = cluster.mounts[0], os.urandom(MIB)

    def get_available_mib():
        statistics = os.statvfs(mount)
        return statistics.f_bavail * statistics.f_frsize // MIB

    file_mib = get_available_mib() * 2 // 3
    write_file(f"{mount}/old", data * file_mib)
    os.unlink(f"{mount}/old")
    time.sleep(3)
    descriptor = os.open(f"{mount}/new", os.O_CREAT | os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, file_mib * MIB)
    log(f"reserved_mib={file_mib} available_mib={get_available_mib()}")
    if not IS_CONTROL:
        cluster.log_admin(f"trash restore {mount}/old")
    accepted_mib = 0

    def write_reserved_range():
        nonlocal accepted_mib
        for index in range(file_mib):
            accepted_mib += os.pwrite(descriptor, data, index * MIB) // MIB
        os.fsync(descriptor)

    outcome = Call(write_reserved_range).wait_for_outcome(HANG_TIMEOUT)
    log(f"outcome={outcome} accepted_mib={accepted_mib} status={cluster.format_status()}")
    if outcome != "ok":
        return (
            f"writing the reserved {file_mib} MiB: outcome={outcome} after {HANG_TIMEOUT} s,"
            f" accepted_mib={accepted_mib}"
        )
    return None


run_scenario(
    check_reservation, timeout=200 + HANG_TIMEOUT, nodes=6, drives_per_node=1, shards=1, mounts=1
)

# Bug: K862
"""The free space stays writable after a metadata copy has not fitted on its holders.

Segments need those nodes, so an incomplete copy must return their zones. `--control` attempts no
copy.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, LINK_COUNT, NEW_FILE_COUNT = 4 * MIB, 4000, 5


def get_available_mib(mount):
    statistics = os.statvfs(mount)
    return statistics.f_bavail * statistics.f_frsize // MIB


def check_cluster(cluster):
    mount = cluster.mounts[0]
    cluster.check_admin("metadata copy")
    for index in range(int(0.6 * cluster.get_status()["capacity_bytes"] / FILE_BYTES)):
        write_file(f"{mount}/old-{index}", os.urandom(FILE_BYTES))
    for index in range(LINK_COUNT):
        os.symlink(os.urandom(2000).hex(), f"{mount}/link-{index}")
    initial_mib = get_available_mib(mount)
    if not IS_CONTROL:
        assert cluster.log_admin("metadata copy")[0], "the copy has fitted"
    time.sleep(3)
    log(f"available: {initial_mib} MiB, then {get_available_mib(mount)} MiB")
    for index in range(NEW_FILE_COUNT):
        outcome = get_outcome(write_file, f"{mount}/new-{index}", os.urandom(FILE_BYTES))
        if outcome != "ok":
            return f"{outcome} after {index * FILE_BYTES // MIB} of {initial_mib} available MiB"


run_scenario(
    check_cluster,
    nodes=10,
    mounts=1,
    shards=1,
    drives_per_node=1,
    drive_size="32MiB",
    drive_model="none",
    metadata_drive_size="256MiB",
)

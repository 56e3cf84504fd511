# Bug: K617
"""With an `O_RDWR` descriptor, a mapping has another mount's write as soon as that returns.

The worker of the mapping's mount is killed just before each write. The control upgrades it instead.
"""

import mmap
import os
import signal
import time

from harness.calls import start_thread
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, OTHER_FILE_COUNT = 30, 200


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/shared", bytes(4096))
    mapping = mmap.mmap(os.open(f"{mount}/shared", os.O_RDWR), 0)
    writer = os.open(f"{other_mount}/shared", os.O_WRONLY)
    # The takeover opens each of them again.
    for index in range(OTHER_FILE_COUNT):
        os.open(f"{mount}/{index}", os.O_CREAT | os.O_RDONLY)
    stale_milliseconds = []
    for value in range(1, ROUND_COUNT + 1):
        assert mapping[0] == value - 1
        upgrade = start_thread(cluster.upgrade_mount) if IS_CONTROL else None
        if not IS_CONTROL:
            os.kill(cluster.get_pid("mount-0"), signal.SIGKILL)
        os.pwrite(writer, bytes([value]), 0)
        start_time = time.monotonic()
        if mapping[0] != value:
            while mapping[0] != value and time.monotonic() < start_time + 10:
                time.sleep(0.0005)
            stale_milliseconds.append(round(1000 * (time.monotonic() - start_time)))
        os.fsync(writer)
        if upgrade:
            upgrade.result()
        os.statvfs(mount)
        time.sleep(0.5)
    if stale_milliseconds:
        return (
            f"the mapping had old bytes after {len(stale_milliseconds)} of {ROUND_COUNT} writes, "
            f"for {stale_milliseconds} ms"
        )
    return None


run_scenario(check_cluster, nodes=5)

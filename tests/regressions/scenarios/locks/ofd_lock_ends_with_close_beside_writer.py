# Bug: K71
"""An open file description lock outlives its last close if the file is opened and locked again at
once while another process writes to it. The control waits 0.5 s between the close and the open.
"""

import fcntl
import multiprocessing
import os
import struct
import time

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 12


def set_lock(descriptor, lock_type, offset, command=fcntl.F_OFD_SETLKW):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, 10, 0))


def run_writer(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"y" * 100, 2000)
        time.sleep(0.0005)


def check_cluster(cluster):
    paths, leak_count = [f"{mount}/file" for mount in cluster.mounts], 0
    write_file(paths[0], bytes(4096))
    multiprocessing.Process(target=run_writer, args=(paths[0],)).start()
    remote = os.open(paths[1], os.O_RDWR)
    for _ in range(ROUND_COUNT):
        first = os.open(paths[0], os.O_RDWR)
        set_lock(first, fcntl.F_WRLCK, 0)
        os.close(first)
        if IS_CONTROL:
            time.sleep(0.5)
        second = os.open(paths[0], os.O_RDWR)
        set_lock(second, fcntl.F_WRLCK, 100)
        set_lock(second, fcntl.F_UNLCK, 100)
        # No open file description has a lock now.
        deadline = time.monotonic() + 5
        while (
            outcome := get_outcome(set_lock, remote, fcntl.F_WRLCK, 0, fcntl.F_OFD_SETLK)
        ) != "ok" and time.monotonic() < deadline:
            time.sleep(0.2)
        leak_count += outcome != "ok"
        set_lock(remote, fcntl.F_UNLCK, 0)
        os.close(second)
        time.sleep(0.5)
    if leak_count:
        return (
            f"in {leak_count} of {ROUND_COUNT} rounds, bytes 0 to 9 were still locked 5 s after"
            " their only holder was closed"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

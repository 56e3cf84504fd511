# Bug: K149
"""`umount` of an idle mount fails with EBUSY just after the removal of one of a file's two links.

With --control, the removed file has one link.
"""

import collections
import os
import time

from harness.cluster import log
from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 40


def check_cluster(cluster):
    mount, busy_counts = cluster.mounts[0], collections.Counter()
    write_file(f"{mount}/file", b"content")
    for index in range(ROUND_COUNT):
        if IS_CONTROL:
            write_file(f"{mount}/link", b"content")
        else:
            os.link(f"{mount}/file", f"{mount}/link")
        time.sleep(0.2)
        os.unlink(f"{mount}/link")
        time.sleep((delay_microseconds := index % 8 * 300) / 1e6)
        if LIBC.umount2(mount.encode(), 0):
            busy_counts[delay_microseconds] += 1
            time.sleep(1)
            assert LIBC.umount2(mount.encode(), 0) == 0
        cluster.stop_processes(["mount-0"])
        cluster.start_mount(0)
    log(f"failures by delay in microseconds: {dict(busy_counts)}")
    return busy_counts.total() and f"{busy_counts.total()} of {ROUND_COUNT} unmounts failed"


run_scenario(check_cluster, nodes=5, mounts=1)

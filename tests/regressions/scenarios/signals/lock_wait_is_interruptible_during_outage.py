# Bug: K72
"""A signal does not interrupt a wait for a lock while the mount is cut off. The control has no
partition.
"""

import ctypes
import errno
import fcntl
import os
import signal
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    holder, waiter = [os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR) for mount in cluster.mounts]
    fcntl.flock(holder, fcntl.LOCK_EX)

    def interrupt_network():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        time.sleep(1)
        cluster.network.isolate_mount("mount-1")
        time.sleep(20)
        cluster.network.remove_partitions()

    if not IS_CONTROL:
        start_thread(interrupt_network)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.alarm(3)
    signal_time = time.monotonic() + 3
    ctypes.CDLL(None, use_errno=True).flock(waiter, fcntl.LOCK_EX)
    description = (
        f"flock returned {errno.errorcode[ctypes.get_errno()]} {time.monotonic() - signal_time:.1f}"
        " s after SIGALRM"
    )
    log(description)
    return description if time.monotonic() - signal_time > 5 else None


run_scenario(check_cluster, drive_size="64MiB", nodes=5, has_network_faults=True)

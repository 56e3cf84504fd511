"""Kills a mount while its invalidation waits for a page that is being read."""

import contextlib
import glob
import mmap
import multiprocessing
import os
import signal
import threading
import time

from harness.calls import get_outcome, wait_until
from harness.files import MIB, write_file
from harness.libc import LIBC, MNT_DETACH, MNT_FORCE, call_kernel

NODE_COUNT = 5


def extend_file(descriptor):
    get_outcome(os.pwrite, descriptor, b"x", 32 * MIB)


def emulate_hung_process(pid):
    """Keep the descriptors of process `pid` in a thread that outlasts the main thread."""
    pidfd_getfd, process = 438, os.pidfd_open(pid)
    for path in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if not os.readlink(path).startswith("socket:"):
                call_kernel(pidfd_getfd, process, int(os.path.basename(path)), 0)
    threading.Thread(target=time.sleep, args=(120,)).start()
    LIBC.pthread_exit(None)


def check_killed_mount(cluster, is_worker_killed, is_restarted):
    """Return a message if the reader of that page, or the writer that invalidates it, hangs."""
    (mount, other_mount), pid = cluster.mounts, cluster.get_pid("mount-0")
    write_file(f"{mount}/ready", b"")
    if is_restarted or not is_worker_killed:
        # On Linux 7.3, the kill ends that wait, so the remedies would not be needed.
        multiprocessing.Process(target=emulate_hung_process, args=(pid,)).start()
    write_file(f"{other_mount}/file", b"x" * (16 * MIB + 100))
    writer, reader = (os.open(f"{mount}/file", flags) for flags in (os.O_WRONLY, os.O_RDWR))
    mapping = mmap.mmap(reader, 0)
    killed_pids = [cluster.get_main_pid("mount-0"), *[pid] * is_worker_killed]
    for node in range(NODE_COUNT):
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    callers = [
        multiprocessing.Process(target=lambda: mapping[-1]),
        multiprocessing.Process(target=extend_file, args=(writer,)),
    ]
    for caller in callers:
        caller.start()
        time.sleep(2)
    if is_worker_killed:
        # Neither process may run between the two kills.
        cluster.send_signal("mount-0", signal.SIGSTOP)
    for killed_pid in reversed(killed_pids):
        os.kill(killed_pid, signal.SIGKILL)
    for node in range(NODE_COUNT):
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    if is_restarted:
        time.sleep(2)  # The service's RestartSec.
        cluster.start_mount()
    have_ended = wait_until(lambda: not any(caller.is_alive() for caller in callers), 20)
    if have_ended and is_restarted:
        assert wait_until(lambda: os.path.exists(f"{mount}/file"), 60)
    LIBC.umount2(mount.encode(), MNT_FORCE | MNT_DETACH)
    return None if have_ended else "the callers still hang 20 s after the kill"

"""Makes a mount drop writes that it has accepted."""

import contextlib
import fcntl
import glob
import os
import signal

from harness.calls import get_outcome, wait_until
from harness.files import read_text


def list_process_tree(pid):
    children = " ".join(map(read_text, glob.glob(f"/proc/{pid}/task/*/children"))).split()
    return [pid, *(found for child in children for found in list_process_tree(int(child)))]


@contextlib.contextmanager
def drop_writes(cluster, mount, process_name):
    """Drop the writes of the body, whose commit then fails with EIO. It must take under 2 s.

    The body holds a lock, which `mount` loses while its process `process_name` is paused. The last
    mount of `cluster` that is another one takes the lock.
    """
    other_mount = next(path for path in reversed(cluster.mounts) if path != mount)
    pids = list_process_tree(cluster.get_pid(process_name))
    lock = os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    yield
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with open(f"{other_mount}/lock") as other_lock:
        fcntl.flock(other_lock, fcntl.LOCK_EX)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert wait_until(lambda: get_outcome(os.fsync, lock) == "EIO", 60)
    get_outcome(os.close, lock)

"""Makes a mount drop writes that it has accepted."""

import contextlib
import fcntl
import os
import signal

from harness.calls import get_outcome, wait_until


@contextlib.contextmanager
def drop_writes(cluster, mount, process_name):
    """Drop the writes of the body, whose commit then fails with EIO. It must take under 2 s.

    The body holds a lock, which `mount` loses while its process `process_name` is paused. The last
    mount of `cluster` that is another one takes the lock.
    """
    other_mount = next(path for path in reversed(cluster.mounts) if path != mount)
    lock = os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    yield
    cluster.send_signal(process_name, signal.SIGSTOP)
    with open(f"{other_mount}/lock") as other_lock:
        fcntl.flock(other_lock, fcntl.LOCK_EX)
    cluster.send_signal(process_name, signal.SIGCONT)
    assert wait_until(lambda: get_outcome(os.fsync, lock) == "EIO", 60)
    get_outcome(os.close, lock)

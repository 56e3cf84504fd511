# Bug: K72
"""A lock wait that a signal ends during an outage takes 30 s, fails with EINTR, and leaves a lock
that outlives its process.
"""

import ctypes
import errno
import fcntl
import multiprocessing
import os
import signal
import struct
import time

from harness.calls import get_outcome
from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 6


def test_interrupted_lock(cluster):
    path, other_path = (f"{mount}/database" for mount in cluster.mounts)
    write_file(path, b"data")
    parent_end, child_end = multiprocessing.Pipe()

    def lock_with_timeout():
        descriptor = os.open(path, os.O_RDWR)
        signal.signal(signal.SIGALRM, lambda *_: None)
        child_end.send("opened")
        child_end.recv()
        signal.alarm(0 if IS_CONTROL else 1)
        start_time = time.monotonic()
        # Python's own wrapper would repeat the call after EINTR.
        is_locked = (
            LIBC.fcntl(
                descriptor, fcntl.F_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 1, 0)
            )
            == 0
        )
        child_end.send(
            (
                "ok" if is_locked else errno.errorcode[ctypes.get_errno()],
                time.monotonic() - start_time,
            )
        )
        child_end.recv()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 100)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 100)
        os.close(descriptor)

    def signal_nodes(number):
        for index in set(range(NODE_COUNT)) - {leader}:
            cluster.send_signal(f"node-{index}", number)

    process = multiprocessing.Process(target=lock_with_timeout)
    process.start()
    parent_end.recv()
    leader = cluster.get_status()["shards"][0]["leader"]
    signal_nodes(signal.SIGSTOP)
    parent_end.send("paused")
    parent_end.poll(35)
    signal_nodes(signal.SIGCONT)
    result, duration = parent_end.recv()
    print(f"F_SETLKW returned {result} after {duration:.0f} s")
    time.sleep(5)
    parent_end.send("resumed")
    process.join()
    time.sleep(40)
    other_result = get_outcome(
        fcntl.lockf, os.open(other_path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0
    )
    if other_result != "ok":
        print(cluster.check_admin("list-holders"))
        return (
            f"F_SETLKW failed with {result}, but 40 s after its process ended the range is still"
            f" locked ({other_result})"
        )
    if not IS_CONTROL and duration > 10:
        return f"a signal after 1 s ended the wait for a lock only after {duration:.0f} s"


run_scenario(test_interrupted_lock, nodes=6)

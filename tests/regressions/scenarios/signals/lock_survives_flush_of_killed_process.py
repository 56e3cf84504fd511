# Bug: K604
"""An `fcntl` lock stays held after the late commit of an earlier, killed holder.

The first holder writes while the data drives stall for 8 s, and is killed. Its successors then each
lock one byte, and keep it. Another mount must be refused each of those bytes. With --control, the
successors start after the stall. All run on one CPU, so that the kernel reuses the killed process's
lock owner id.
"""

import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import KIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

STALL_SECONDS, SUCCESSOR_COUNT, ROUND_COUNT = 8, 4, 3


def start_holder(path, offset, function):
    """Return the pid, and a pipe that gets one byte when the lock of `offset` is granted."""
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        descriptor = os.open(path, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
        os.write(writer, b"L")
        function(descriptor)
        time.sleep(300)
        os._exit(0)
    os.close(writer)
    return pid, reader


def write_on_signal(descriptor):
    signal.sigwait([signal.SIGUSR1])
    os.pwrite(descriptor, b"x" * 64 * KIB, 0)


def inject_faults(cluster, fault):
    with ThreadPoolExecutor(4) as executor:
        for drive in (0, 1):
            list(executor.map(cluster.inject_fault, cluster.nodes, repeat(drive), repeat(fault)))


def find_lost_locks(cluster, name):
    path, remote_path = (f"{mount}/{name}" for mount in cluster.mounts)
    write_file(path, b"." * 64 * KIB)
    pid, granted = start_holder(path, 0, write_on_signal)
    assert os.read(granted, 1) == b"L"
    inject_faults(cluster, f"stall:{STALL_SECONDS * 1000}")
    os.kill(pid, signal.SIGUSR1)
    time.sleep(0.3)
    start_time = time.monotonic()
    os.kill(pid, signal.SIGTERM)
    os.waitpid(pid, 0)
    log(f"the first holder exited {time.monotonic() - start_time:.1f} s after SIGTERM")
    if IS_CONTROL:
        time.sleep(STALL_SECONDS + 2)
    successors = [start_holder(path, offset, lambda _: None) for offset in range(SUCCESSOR_COUNT)]
    assert all(os.read(granted, 1) == b"L" for _, granted in successors)
    inject_faults(cluster, "clear")
    time.sleep(2)
    remote = os.open(remote_path, os.O_RDWR)
    outcomes = [
        get_outcome(fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
        for offset in range(SUCCESSOR_COUNT)
    ]
    log(f"the other mount's requests: {outcomes}")
    os.close(remote)
    for pid, _ in successors:
        assert os.waitpid(pid, os.WNOHANG) == (0, 0)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    return [offset for offset, outcome in enumerate(outcomes) if outcome == "ok"]


def check_locks(cluster):
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    return [
        f"round {index}: two mounts hold an exclusive lock of byte {offset}"
        for index in range(ROUND_COUNT)
        for offset in find_lost_locks(cluster, f"file-{index}")
    ]


run_scenario(check_locks)

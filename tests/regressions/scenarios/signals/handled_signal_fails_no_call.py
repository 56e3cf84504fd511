# Bug: K14
"""During an outage of 40 s, one handled SA_RESTART signal makes fsync, close and mkdir fail,
and a killed process stays for 30 s. The control sends no signal."""

import ctypes
import errno
import multiprocessing
import os
import signal
import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def run_client(mount, name, barrier, results):
    libc = ctypes.CDLL(None, use_errno=True)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.siginterrupt(signal.SIGUSR1, False)
    descriptor = os.open(f"{mount}/{name}", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"first")
    # No signal ends the kernel's wait for the lock of a directory that another call holds.
    os.mkdir(parent := f"{mount}/{name}.parent")
    barrier.wait()
    barrier.wait()
    os.write(descriptor, b"second")
    code = (
        libc.mkdir(f"{parent}/directory".encode(), 0o755)
        if name in ("mkdir", "killed")
        else getattr(libc, name)(descriptor)
    )
    results.put((name, errno.errorcode[ctypes.get_errno()] if code else "ok"))


def check_cluster(cluster):
    barrier, results = multiprocessing.Barrier(5), multiprocessing.SimpleQueue()
    clients = [
        multiprocessing.Process(target=run_client, args=(cluster.mounts[0], name, barrier, results))
        for name in ("fsync", "close", "mkdir", "killed")
    ]
    for client in clients:
        client.start()
    barrier.wait()
    for node in range(5):
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    barrier.wait()
    time.sleep(2)
    for client, number in zip(
        clients, [] if IS_CONTROL else [signal.SIGUSR1] * 3 + [signal.SIGKILL], strict=False
    ):
        os.kill(client.pid, number)
    time.sleep(20)
    problems = ["a process still exists 20 s after SIGKILL"] * (
        not IS_CONTROL and clients[3].is_alive()
    )
    time.sleep(18)
    for node in range(5):
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    outcomes = dict(results.get() for _ in range(4 if IS_CONTROL else 3))
    log(outcomes)
    return "; ".join(
        [f"{name} failed with {outcome}" for name, outcome in outcomes.items() if outcome != "ok"]
        + problems
    )


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

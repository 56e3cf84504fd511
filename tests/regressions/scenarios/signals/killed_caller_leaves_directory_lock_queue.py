# Expected violation: ^the process still exists \d+ s after SIGKILL$
# Bug: K14
"""Several processes create entries in one directory when an outage begins. One call holds the
kernel's lock of the directory. The processes that wait for it stay after SIGKILL.

With --control, each process has its own directory.
"""

import itertools
import multiprocessing
import os
import pathlib
import signal
import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario

PROCESS_COUNT, TIMEOUT_SECONDS = 8, 15


def create_entries(directory, barrier):
    os.makedirs(directory, exist_ok=True)
    os.chdir(directory)
    barrier.wait()
    for index in itertools.count():
        os.mkfifo(f"{os.getpid()}-{index}")


def signal_nodes(cluster, number):
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", number)


def is_interruptible(process):
    return "State:\tS" in pathlib.Path(f"/proc/{process.pid}/status").read_text()


def check_cluster(cluster):
    barrier, processes = multiprocessing.Barrier(PROCESS_COUNT + 1), []
    for index in range(PROCESS_COUNT):
        directory = f"{cluster.mounts[0]}/directory-{index if IS_CONTROL else 0}"
        processes.append(multiprocessing.Process(target=create_entries, args=(directory, barrier)))
        processes[-1].start()
    barrier.wait()
    time.sleep(1)
    signal_nodes(cluster, signal.SIGSTOP)
    time.sleep(5)
    # The wait for a reply is interruptible, and the wait for the lock is not.
    waiter = min(processes, key=is_interruptible)
    waiter.kill()
    has_exited = wait_until(lambda: not waiter.is_alive(), TIMEOUT_SECONDS)
    signal_nodes(cluster, signal.SIGCONT)
    for process in processes:
        process.kill()
    return None if has_exited else f"the process still exists {TIMEOUT_SECONDS} s after SIGKILL"


run_scenario(check_cluster, nodes=5, mounts=1)

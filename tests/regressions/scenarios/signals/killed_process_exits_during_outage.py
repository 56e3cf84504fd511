# Bug: K694
"""A killed process exits within about 2 s during an outage, whatever its number of written files.

With --control, it has written one file instead of eight.
"""

import os
import signal
import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, MAX_EXIT_SECONDS = 1 if IS_CONTROL else 8, 5


def write_files(mount, ready_writer):
    paths = [f"{mount}/{index}" for index in range(FILE_COUNT)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
    for _ in range(2):
        for descriptor in descriptors:
            os.write(descriptor, b"x")
        os.write(ready_writer, b"R")
        signal.sigwait([signal.SIGUSR1])


def check_exit(cluster):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    ready_reader, ready_writer = os.pipe()
    if (pid := os.fork()) == 0:
        write_files(cluster.mounts[0], ready_writer)
        os._exit(0)
    os.read(ready_reader, 1)
    cluster.network.isolate_mount("mount-0")
    os.kill(pid, signal.SIGUSR1)
    os.read(ready_reader, 1)
    start_time = time.monotonic()
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    exit_seconds = time.monotonic() - start_time
    log(f"{exit_seconds=:.1f}")
    cluster.network.remove_partitions()
    if exit_seconds > MAX_EXIT_SECONDS:
        return f"a writer of {FILE_COUNT} files exited {exit_seconds:.1f} s after SIGKILL"


run_scenario(check_exit, has_network_faults=True)

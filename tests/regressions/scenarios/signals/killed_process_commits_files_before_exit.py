# Bug: K694
"""A killed process's closes commit its files while the cluster is healthy.

One thread waits in the truncation of an unrelated file, whose writer's mount is paused. Another
writes `result`, and the process gets SIGTERM. Once `waitpid` has returned, a third mount must see
the bytes. With --control, the first thread sleeps instead.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import start_thread
from harness.cluster import log
from harness.files import KIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, DATA = 4, generate_bytes(1, 64 * KIB)


def hold_lease(path, ready_writer):
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"b", 0)
    os.write(ready_writer, b"R")
    time.sleep(300)


def write_later(descriptor, ready_writer):
    time.sleep(1.1)
    os.write(descriptor, DATA)
    os.write(ready_writer, b"R")


def write_and_wait(path, blocked_path, ready_writer):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(ready_writer, b"R")
    signal.sigwait([signal.SIGUSR1])
    start_thread(write_later, descriptor, ready_writer)
    if not IS_CONTROL:
        os.truncate(blocked_path, 0)
    time.sleep(300)


def start_process(function, *arguments):
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        function(*arguments, writer)
        os._exit(0)
    os.read(reader, 1)
    return pid, reader


def stall_drives(cluster):
    with ThreadPoolExecutor(10) as executor:
        for node in cluster.nodes:
            for drive in (0, 1):
                executor.submit(cluster.inject_fault, node, drive, "stall:2200")


def run_round(cluster, index):
    local, paused, third = cluster.mounts
    name, blocked_name = f"result-{index}", f"blocked-{index}"
    write_file(f"{local}/{name}", b"")
    write_file(f"{local}/{blocked_name}", b"." * 100)
    pid, reader = start_process(write_and_wait, f"{local}/{name}", f"{local}/{blocked_name}")
    holder, _ = start_process(hold_lease, f"{paused}/{blocked_name}")
    cluster.send_signal("mount-1", signal.SIGSTOP)
    stall_drives(cluster)
    os.kill(pid, signal.SIGUSR1)
    os.read(reader, 1)
    os.kill(pid, signal.SIGTERM)
    os.waitpid(pid, 0)
    with open(f"{third}/{name}", "rb") as file:
        size_bytes = os.fstat(file.fileno()).st_size
    log(f"{size_bytes=}")
    cluster.send_signal("mount-1", signal.SIGCONT)
    os.kill(holder, signal.SIGKILL)
    os.waitpid(holder, 0)
    time.sleep(1.5)
    if size_bytes != len(DATA):
        return f"round {index}: {size_bytes} of {len(DATA)} bytes are visible after the exit"
    return None


def check_cluster(cluster):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    return list(filter(None, [run_round(cluster, index) for index in range(ROUND_COUNT)]))


run_scenario(check_cluster, nodes=5, mounts=3)

# Bug: K887
"""The loss of many locks drops no store of an unrelated process, and needs few threads.

One process holds all locks while its mount is paused for 35 s. The control has one lock.
"""

import os
import signal
import subprocess
import sys
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

LOCK_COUNT, FILE_COUNT, MAX_THREAD_COUNT = 1 if IS_CONTROL else 150, 150, 500
HOLDER_PROGRAM = """
import fcntl, os, sys
for index in range(int(sys.argv[2])):
    fcntl.flock(os.open(f"{sys.argv[1]}/lock-{index}", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
"""
WRITER_PROGRAM = """
import mmap, os, sys
mappings, error_count = [], 0
for index in range(int(sys.argv[2])):
    descriptor = os.open(f"{sys.argv[1]}/data-{index}", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"x" * 4096)
    os.fsync(descriptor)
    mappings.append(mmap.mmap(descriptor, 0))
print(flush=True)
input()
for mapping in mappings:
    mapping[0] = ord("y")
for mapping in mappings:
    try:
        mapping.flush()
    except OSError:
        error_count += 1
print(error_count, flush=True)
sys.stdin.read()
"""


def start_program(program: str, mount: str, count: int) -> subprocess.Popen:
    command = [sys.executable, "-c", program, mount, str(count)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    process.stdout.readline()
    return process


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    holder = start_program(HOLDER_PROGRAM, mount, LOCK_COUNT)
    writer = start_program(WRITER_PROGRAM, mount, FILE_COUNT)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(35)
    cluster.send_signal("mount-0", signal.SIGCONT)
    os.mkdir(f"{mount}/directory")
    start_time, thread_count, worker_id = time.monotonic(), 0, cluster.get_pid("mount-0")
    writer.stdin.write(b"\n")
    reply = start_thread(writer.stdout.readline)
    while not reply.done():
        thread_count = max(thread_count, len(os.listdir(f"/proc/{worker_id}/task")))
        time.sleep(0.1)
    duration = time.monotonic() - start_time
    lost_count = sum(read_file(f"{other_mount}/data-{i}")[:1] != b"y" for i in range(FILE_COUNT))
    summary = (
        f"{int(reply.result())} msync calls failed and {lost_count} stores are lost, "
        f"after {duration:.1f} s with up to {thread_count} threads"
    )
    log(summary)
    assert holder.poll() is None
    return summary if lost_count or thread_count > MAX_THREAD_COUNT else None


run_scenario(check_cluster, nodes=5, shards=1, timeout=170)

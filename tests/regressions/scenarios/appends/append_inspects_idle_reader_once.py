# Bug: K905
"""Appends do not inspect the same sleeping readers of the cached file again and again.

It counts the `read` calls of the worker, including those of `/proc`. The control has no readers.
"""

import os
import threading
from unittest import SkipTest

from harness.calls import start_thread, wait_until
from harness.cluster import log
from harness.files import read_text, write_file
from harness.scenario import IS_CONTROL, run_scenario

READER_COUNT, APPEND_COUNT, MAX_READ_COUNT = 128, 20, 1280


def count_reads(pid: int) -> int:
    return int(read_text(f"/proc/{pid}/io").split("syscr:")[1].split()[0])


def check_cluster(cluster) -> str | None:
    write_file(path := f"{cluster.mounts[0]}/log", b"record")
    reader, writer = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    thread_ids, reader_count = [], 0 if IS_CONTROL else READER_COUNT

    def read_and_sleep() -> None:
        os.pread(reader, 4096, 0)
        thread_ids.append(threading.get_native_id())
        threading.Event().wait()

    for _ in range(reader_count):
        start_thread(read_and_sleep)
    assert wait_until(lambda: len(thread_ids) == reader_count, 60, 0.01)
    wait_channels = [f"/proc/{thread_id}/wchan" for thread_id in thread_ids]
    if not wait_until(lambda: all("futex" in read_text(name) for name in wait_channels), 30, 0.01):
        raise SkipTest("/proc does not show where a thread sleeps")
    pid = cluster.get_pid("mount-0")
    old_count = count_reads(pid)
    for _ in range(APPEND_COUNT):
        os.write(writer, b"record")
        os.pread(reader, 4096, 0)
    log("reads:", read_count := count_reads(pid) - old_count)
    if read_count > MAX_READ_COUNT:
        return f"{APPEND_COUNT} appends took {read_count} reads, expected at most {MAX_READ_COUNT}"
    return None


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K81
"""A rename of a directory with over 512 dirty mapped files, beside stalled writers, deadlocks the
mount.
"""

import collections
import ctypes
import glob
import mmap
import os
import resource
import threading
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 400 if IS_CONTROL else 700
FILE_BYTES = 64 << 10
WRITER_COUNT = 96
WRITER_BYTES = 4 * MIB
HANG_SECONDS = 45
ROUND_COUNT = 8


def map_new_file(path, size_bytes):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, size_bytes)
    return LIBC.mmap(
        None, size_bytes, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )


def write_and_sync(descriptor, data):
    os.pwrite(descriptor, data, 0)
    os.fsync(descriptor)


def start_call(name, function, *arguments):
    thread = threading.Thread(
        name=name, target=get_outcome, args=(function, *arguments), daemon=True
    )
    thread.start()
    return thread


def list_unfinished_calls(threads, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    return [thread.name for thread in threads if thread.is_alive()]


def test_deadlock(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/unrelated", b"a" * 20000)
    read_file(f"{mount}/unrelated")
    os.mkdir(f"{mount}/step0")
    addresses = [map_new_file(f"{mount}/step0/{index}", FILE_BYTES) for index in range(FILE_COUNT)]
    data = mmap.mmap(-1, WRITER_BYTES)
    descriptors = [
        os.open(f"{mount}/rank{index}", os.O_WRONLY | os.O_CREAT) for index in range(WRITER_COUNT)
    ]
    for round_index in range(ROUND_COUNT):
        for address in addresses:
            ctypes.memset(address, round_index + 1, FILE_BYTES)
        start_time = time.monotonic()
        threads = [
            start_call("write", write_and_sync, descriptor, data) for descriptor in descriptors
        ]
        time.sleep(0.5)
        threads.append(
            start_call(
                "rename", os.rename, f"{mount}/step{round_index}", f"{mount}/step{round_index + 1}"
            )
        )
        if unfinished := list_unfinished_calls(threads, HANG_SECONDS):
            paths = glob.glob(f"/proc/{cluster.get_pid('mount-0')}/task/*/wchan")
            print(
                "threads of the mount by wait channel:",
                collections.Counter(map(read_file, paths)).most_common(3),
            )
            write_file(f"{other_mount}/unrelated", b"b" * 200000)
            unfinished += list_unfinished_calls(
                [start_call("read of an unrelated file", read_file, f"{mount}/unrelated")], 10
            )
            return (
                f"{dict(collections.Counter(unfinished))} did not return, while the other mount"
                " works"
            )
        print(f"round {round_index}: {time.monotonic() - start_time:.1f} s")


run_scenario(test_deadlock, nodes=6, drive_model="hdd")

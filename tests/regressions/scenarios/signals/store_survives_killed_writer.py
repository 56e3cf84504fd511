# Bug: K605
"""A store survives another process that was killed in a `pwrite` to the same page.

The `pwrite` waits for a second mount, which has read the page and is paused for 4 s. The store
follows the writer's exit and that mount's resumption, and then a `pread` and `msync`.
With --control, the writer is not killed.
"""

import mmap
import os
import signal
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, STORE_OFFSET, STORE = 16384, 2000, b"STORED"
STORE_RANGE = slice(STORE_OFFSET, STORE_OFFSET + len(STORE))


def start_process(function, *arguments):
    if (pid := os.fork()) == 0:
        function(*arguments)
        os._exit(0)
    return pid


def hold_pages(path):
    os.pread(os.open(path, os.O_RDWR), SIZE_BYTES, 0)
    time.sleep(300)


def write_header(path):
    os.pwrite(os.open(path, os.O_RDWR), b"HEADER", 0)


def check_store(cluster):
    path, paused_path, third_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"." * SIZE_BYTES)
    start_process(hold_pages, paused_path)
    time.sleep(1)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[STORE_RANGE] == b"." * len(STORE)

    cluster.send_signal("mount-1", signal.SIGSTOP)
    writer = start_process(write_header, path)
    time.sleep(1)
    if not IS_CONTROL:
        os.kill(writer, signal.SIGTERM)
    time.sleep(3)
    cluster.send_signal("mount-1", signal.SIGCONT)
    log("the writer's wait status is", os.waitpid(writer, 0)[1])
    time.sleep(3)

    log(f"the mapping starts with {mapping[:6]}, the file with {read_file(third_path)[:6]}")
    mapping[STORE_RANGE] = STORE
    os.pread(descriptor, 1, 100)
    mapping.flush()
    os.fsync(descriptor)
    actual = mapping[STORE_RANGE], read_file(third_path)[STORE_RANGE]
    if actual != (STORE, STORE):
        return (
            f"msync and fsync succeeded after a store of {STORE}, but the mapping has {actual[0]}"
            f" and a third mount reads {actual[1]}"
        )


run_scenario(check_store, mounts=3)

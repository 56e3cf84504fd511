"""Extends a file while a process stores to its last page, in which another mount has written."""

import mmap
import multiprocessing
import os
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL

RECORD_BYTES, ROUND_COUNT = 500, 20
EXTENSIONS: dict[str, Callable[[int], object]] = {
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 2 * RECORD_BYTES, RECORD_BYTES),
    "pwrite": lambda descriptor: os.pwrite(descriptor, b"C" * RECORD_BYTES, 2 * RECORD_BYTES),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 3 * RECORD_BYTES),
    "ftruncate_to_remote_size": lambda descriptor: os.ftruncate(descriptor, 2 * RECORD_BYTES),
}


def store_repeatedly(header: mmap.mmap, stop_event: Event) -> None:
    while not stop_event.wait(0.0005):
        header[0] = (header[0] + 1) % 256


def query_size(descriptor: int, start_event: Event) -> None:
    start_event.wait()
    os.fstat(descriptor)


def run_round(cluster: Cluster, call_name: str, index: int) -> tuple[bool, str]:
    """Return whether the record is lost, and the outcome of `fsync`.

    An odd `index` adds a concurrent `fstat`.
    """
    paths = [f"{mount}/{call_name}-{index}" for mount in cluster.mounts]
    write_file(paths[0], b"A" * RECORD_BYTES)
    first, second = os.open(paths[0], os.O_RDWR), os.open(paths[1], os.O_WRONLY)
    start_event, stop_event = multiprocessing.Event(), multiprocessing.Event()
    with mmap.mmap(first, RECORD_BYTES) as header:
        processes = [multiprocessing.Process(target=store_repeatedly, args=(header, stop_event))]
        if index % 2:
            processes.append(multiprocessing.Process(target=query_size, args=(first, start_event)))
        for process in processes:
            process.start()
        time.sleep(0.03)
        os.pwrite(second, b"B" * RECORD_BYTES, RECORD_BYTES)
        os.fsync(second)
        if IS_CONTROL:
            os.fstat(first)
        start_event.set()
        time.sleep(0.008)
        EXTENSIONS[call_name](first)
        stop_event.set()
        for process in processes:
            process.join()
        outcome = get_outcome(os.fsync, first)
    close_outcome = get_outcome(os.close, first)
    assert close_outcome in ("ok", outcome), close_outcome
    os.close(second)
    return read_file(paths[1])[RECORD_BYTES : 2 * RECORD_BYTES] != b"B" * RECORD_BYTES, outcome


def check_extension(cluster: Cluster, call_name: str) -> list[str]:
    results = [run_round(cluster, call_name, index) for index in range(ROUND_COUNT)]
    violations = [f"{call_name}: fsync returned {error}" for _, error in results if error != "ok"]
    if count := sum(is_lost for is_lost, _ in results):
        violations.append(f"{call_name}: {count} of {ROUND_COUNT} files lost fsynced bytes")
    return violations

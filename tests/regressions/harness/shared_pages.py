"""Processes on two mounts that change their own slots of the same pages."""

import mmap
import multiprocessing
import os
import random
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.files import read_file, write_file

ROW_COUNT, RUN_SECONDS, HANG_TIMEOUT_SECONDS = 24, 4, 60

# Its arguments are a descriptor, its mapping, an offset and the new bytes.
Change = Callable[[int, mmap.mmap, int, bytes], None]


def store_bytes(descriptor: int, mapping: mmap.mmap, offset: int, data: bytes) -> None:
    mapping[offset : offset + len(data)] = data


def write_bytes(descriptor: int, mapping: mmap.mmap, offset: int, data: bytes) -> None:
    assert os.pwrite(descriptor, data, offset) == len(data)


def evict_pages(descriptor: int, mapping: mmap.mmap) -> None:
    """Drop the clean pages, of which the kernel tells the mount nothing."""
    mapping.madvise(mmap.MADV_DONTNEED)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def run_worker(path, change, offsets, slot_bytes, last_values) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping, generator = mmap.mmap(descriptor, 0), random.Random(offsets[0])
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        offset = generator.choice(offsets)
        value = last_values[offset // slot_bytes]
        assert mapping[offset : offset + slot_bytes] == bytes([value]) * slot_bytes, offset
        if generator.random() < 0.3:
            evict_pages(descriptor, mapping)
        last_values[offset // slot_bytes] = value = value % 255 + 1
        change(descriptor, mapping, offset, bytes([value]) * slot_bytes)
    mapping.flush()
    os.close(descriptor)


def check_shared_pages(cluster: Cluster, changes: list[Change], slot_bytes: int) -> str | None:
    """Run each of `changes` in one process on each mount. Return the violation, if any."""
    jobs = [(f"{mount}/file", change) for change in changes for mount in cluster.mounts]
    row_bytes = len(jobs) * slot_bytes
    write_file(jobs[0][0], bytes(ROW_COUNT * row_bytes))
    last_values = multiprocessing.RawArray("B", ROW_COUNT * len(jobs))
    workers = []
    for index, (path, change) in enumerate(jobs):
        offsets = range(index * slot_bytes, ROW_COUNT * row_bytes, row_bytes)
        arguments = (path, change, offsets, slot_bytes, last_values)
        workers.append(multiprocessing.Process(target=run_worker, args=arguments))
        workers[-1].start()
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    for worker in workers:
        worker.join(max(deadline - time.monotonic(), 0))
    exit_codes = [worker.exitcode for worker in workers]
    if any(code != 0 for code in exit_codes):
        return f"the workers have the exit codes {exit_codes}; None is a hang"
    content = read_file(jobs[0][0])
    for index, value in enumerate(last_values):
        if content[index * slot_bytes : (index + 1) * slot_bytes] != bytes([value]) * slot_bytes:
            return f"the slot at offset {index * slot_bytes} lacks its last value {value}"
    return None

# Bug: K46
"""While another mount extends a file, a chmod discards this mount's mapped stores, or makes them
fault.
"""

import mmap
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES = mmap.PAGESIZE
MAX_FILE_BYTES = 50000 * PAGE_BYTES
ROUND_SECONDS = 10
ROUND_COUNT = 6


def run_round(path, other_path):
    """Return the counts of stores, of faults and of lost stores."""
    deadline = time.monotonic() + ROUND_SECONDS
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    # Python maps no more than the file's size.
    os.ftruncate(descriptor, MAX_FILE_BYTES)
    mapping = mmap.mmap(descriptor, MAX_FILE_BYTES)
    os.ftruncate(descriptor, 0)

    def extend_file():
        other_descriptor = os.open(other_path, os.O_RDWR)
        for size_bytes in range(PAGE_BYTES, MAX_FILE_BYTES, PAGE_BYTES):
            if time.monotonic() < deadline:
                os.ftruncate(other_descriptor, size_bytes)

    def change_mode():
        while time.monotonic() < deadline:
            os.stat(path) if IS_CONTROL else os.chmod(path, 0o644)

    processes = [multiprocessing.Process(target=target) for target in (extend_file, change_mode)]
    for process in processes:
        process.start()
    source = os.memfd_create("source")
    os.write(source, b"x")
    offsets, fault_count, last_offset = [], 0, -1
    while time.monotonic() < deadline:
        offset = os.fstat(descriptor).st_size - 1
        if offset > last_offset:
            last_offset = offset
            # A store by the kernel's copy_to_user, which fails with EFAULT where a plain store gets
            # SIGBUS.
            if (
                get_outcome(os.preadv, source, [memoryview(mapping)[offset : offset + 1]], 0)
                == "ok"
            ):
                offsets.append(offset)
            else:
                fault_count += 1
    for process in processes:
        process.join()
    mapping.flush()
    os.fsync(descriptor)
    reader = os.open(other_path, os.O_RDONLY)
    return len(offsets), fault_count, sum(os.pread(reader, 1, offset) != b"x" for offset in offsets)


def test_growing_file(cluster):
    total_fault_count = 0
    for index in range(ROUND_COUNT):
        store_count, fault_count, lost_count = run_round(
            *(f"{mount}/array{index}" for mount in cluster.mounts)
        )
        print(
            f"round {index}: store_count={store_count} fault_count={fault_count}"
            f" lost_count={lost_count}"
        )
        total_fault_count += fault_count
        if lost_count:
            break
    if lost_count or total_fault_count:
        return (
            f"{lost_count} stores were lost after msync and fsync, and {total_fault_count} faulted"
            " below the size of a file that only grew"
        )


run_scenario(test_growing_file, nodes=6)

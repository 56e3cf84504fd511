# Bug: K45
"""Another process's mmap call discards the bytes that a read is placing in a shared mapping of the
same file.
"""

import mmap
import multiprocessing
import os

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

WORKER_COUNT, SLICES_PER_WORKER, SLICE_BYTES = 4, 16, MIB // 4
FILE_BYTES = WORKER_COUNT * SLICES_PER_WORKER * SLICE_BYTES


def test_read_into_mapping(cluster):
    mount = cluster.mounts[0]
    write_file(f"{mount}/source", b"x" * FILE_BYTES)
    write_file(f"{mount}/array", b"")
    os.truncate(f"{mount}/array", FILE_BYTES)
    barrier = multiprocessing.Barrier(WORKER_COUNT, timeout=60)

    def fill_slices(worker_index):
        source, array = open(f"{mount}/source", "r+b", buffering=0), open(f"{mount}/array", "r+b")
        mapping = mmap.mmap(array.fileno(), FILE_BYTES)
        barrier.wait()
        for offset in range(worker_index * SLICE_BYTES, FILE_BYTES, WORKER_COUNT * SLICE_BYTES):
            if not IS_CONTROL:
                mapping = mmap.mmap(array.fileno(), FILE_BYTES)
            source.seek(offset)
            assert (
                source.readinto(memoryview(mapping)[offset : offset + SLICE_BYTES]) == SLICE_BYTES
            )
            mapping.flush()
        os.fsync(array.fileno())

    processes = [
        multiprocessing.Process(target=fill_slices, args=(index,)) for index in range(WORKER_COUNT)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a worker failed")
    if lost_bytes := FILE_BYTES - read_file(f"{cluster.mounts[1]}/array").count(b"x"):
        return f"{lost_bytes} of {FILE_BYTES} bytes are missing after msync and fsync"


run_scenario(test_read_into_mapping, nodes=6)

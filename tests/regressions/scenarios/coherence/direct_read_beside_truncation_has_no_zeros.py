# Bug: K64
"""An O_DIRECT read returns zeros that nobody wrote while its mount truncates a file with buffered
writes.
"""

import itertools
import multiprocessing
import os
import time

from harness.scenario import IS_CONTROL, run_scenario

READER_COUNT = 24
RECORD_BYTES = 3000
TIMEOUT_SECONDS = 60 if IS_CONTROL else 200


def test_direct_reads(cluster):
    path, reader_path = f"{cluster.mounts[0]}/log", f"{cluster.mounts[1 if IS_CONTROL else 0]}/log"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    start_time, failures = time.monotonic(), multiprocessing.SimpleQueue()
    is_finished, read_counts = (
        multiprocessing.RawValue("b"),
        multiprocessing.RawArray("q", READER_COUNT),
    )

    def read_directly(index):
        reader = os.open(reader_path, os.O_RDONLY | os.O_DIRECT)
        while not is_finished.value:
            data = os.pread(reader, 4 * RECORD_BYTES, 0)
            read_counts[index] += 1
            if 0 in data:
                failures.put(
                    [(bytes([byte]), len(list(run))) for byte, run in itertools.groupby(data)]
                )

    processes = [
        multiprocessing.Process(target=read_directly, args=(index,))
        for index in range(READER_COUNT)
    ]
    for process in processes:
        process.start()
    while failures.empty() and time.monotonic() - start_time < TIMEOUT_SECONDS:
        os.pwrite(descriptor, b"a" * RECORD_BYTES, 0)
        os.fsync(descriptor)
        os.pwrite(descriptor, b"b" * RECORD_BYTES, RECORD_BYTES)
        os.ftruncate(descriptor, 0)
    is_finished.value = 1
    for process in processes:
        process.join()
    print(f"{sum(read_counts)} reads in {time.monotonic() - start_time:.0f} s")
    if not failures.empty():
        return f"an O_DIRECT read returned these runs of bytes: {failures.get()}"


run_scenario(test_direct_reads, nodes=6)

# Bug: K276
"""A process extends a file by whole records with ftruncate, while others read it through a cached
descriptor. Their reads end within a record, at a size that the file never had.
With --control, pwrite extends the file.
"""

import multiprocessing
import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT = 100, 400


def read_records(descriptor, stop_event, results):
    lengths = []
    while not stop_event.is_set():
        lengths.append(len(os.pread(descriptor, 1 << 20, 0)))
    results.put(lengths)


def check_cluster(cluster):
    path = f"{cluster.mounts[0]}/records"
    write_file(path, b"A" * RECORD_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    for _ in range(2):
        multiprocessing.Process(target=read_records, args=(descriptor, stop_event, results)).start()
    for index in range(1, RECORD_COUNT):
        if IS_CONTROL:
            os.pwrite(descriptor, b"\0", (index + 1) * RECORD_BYTES - 1)
        else:
            os.ftruncate(descriptor, (index + 1) * RECORD_BYTES)
    stop_event.set()
    lengths = results.get() + results.get()
    if invalid := [length for length in lengths if length % RECORD_BYTES]:
        return f"{len(invalid)} of {len(lengths)} reads ended within a record: {invalid[:5]}"


run_scenario(check_cluster, nodes=5, drive_model="none")

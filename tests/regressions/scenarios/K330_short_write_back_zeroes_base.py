"""A process writes a record at the end, clears it through its mapping and writes the next one,
while another process of its mount closes the file. If another mount overwrites the header, which is
in another page, the stores are lost after a successful fsync.
With --control, the other mount does not write.
"""

import mmap
import multiprocessing
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT, FILE_COUNT = 100, 150, 12
HEADER_BYTES = 8192
# The other mount never writes to these files.
LOCAL_FILE_SUFFIXES = ("-0", "-1", "-2", "-3")


def update_header(descriptor, remote_path, stop_event):
    while not stop_event.wait(0.02):
        os.close(os.dup(descriptor))
        if not IS_CONTROL and not remote_path.endswith(LOCAL_FILE_SUFFIXES):
            write_file(remote_path, b"H" * RECORD_BYTES, 0)


def clear_records(path, remote_path):
    write_file(path, b"A" * (HEADER_BYTES + 2 * RECORD_COUNT * RECORD_BYTES))
    descriptor, stop_event = os.open(path, os.O_RDWR), multiprocessing.Event()
    mapping = mmap.mmap(descriptor, 0)
    os.ftruncate(descriptor, HEADER_BYTES)
    arguments = (descriptor, remote_path, stop_event)
    process = multiprocessing.Process(target=update_header, args=arguments)
    process.start()
    for index in range(RECORD_COUNT):
        offset = HEADER_BYTES + (2 * index + 1) * RECORD_BYTES
        os.pwrite(descriptor, b"B" * RECORD_BYTES, offset)
        time.sleep(index % 4 / 1000)
        mapping[offset : offset + RECORD_BYTES] = bytes(RECORD_BYTES)
        os.pwrite(descriptor, b"C" * RECORD_BYTES, offset + RECORD_BYTES)
    os.fsync(descriptor)
    stop_event.set()
    process.join()


def check_cluster(cluster):
    paths = [[f"{mount}/queue-{index}" for index in range(FILE_COUNT)] for mount in cluster.mounts]
    pairs = zip(*paths, strict=True)
    processes = [multiprocessing.Process(target=clear_records, args=pair) for pair in pairs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    if count := sum(read_file(path).count(b"B") for path in paths[1]):
        return f"{count / RECORD_BYTES:g} of {FILE_COUNT * RECORD_COUNT} records lost fsynced zeros"


run_scenario(check_cluster, nodes=5, drive_model="none")

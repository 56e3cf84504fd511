# Bug: K4
"""Another mount's appends split an append of 2 MiB through io_submit. --control uses write."""

import ctypes
import os

from harness.calls import start_thread
from harness.files import MIB, read_file, write_file
from harness.libc import write_asynchronously
from harness.scenario import IS_CONTROL, run_scenario

RECORD, RECORD_COUNT = b"<" + b"a" * 2 * MIB + b">", 10


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    buffer = ctypes.create_string_buffer(RECORD)
    for _ in range(RECORD_COUNT):
        if IS_CONTROL:
            result = os.write(descriptor, RECORD)
        else:
            result = write_asynchronously(descriptor, ctypes.addressof(buffer), len(RECORD), 0)
        assert result == len(RECORD), result
    os.close(descriptor)


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    future = start_thread(append_records, path)
    while not future.done():
        write_file(other_path, b"x", os.O_APPEND)
    future.result()
    if (whole_count := read_file(other_path).count(RECORD)) != RECORD_COUNT:
        return f"{whole_count} of {RECORD_COUNT} records are whole"


run_scenario(check_cluster, nodes=5)

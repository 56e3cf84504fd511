# Bug: K142
"""A `pwritev2` with RWF_APPEND above 1 MiB, beside a `stat` on its mount, overwrites another
mount's fsynced appends, although the caller is known.

With --control, the descriptor has O_APPEND instead.
"""

import multiprocessing
import os

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT, SMALL_RECORD_BYTES = 16 * MIB, 10, MIB


def append_small_records(path, stop_event, appended_bytes):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_event.is_set() and appended_bytes.value < 300 * MIB:
        os.write(descriptor, b"B" * SMALL_RECORD_BYTES)
        os.fsync(descriptor)
        appended_bytes.value += SMALL_RECORD_BYTES
    os.close(descriptor)


def poll_size(path, stop_event):
    while not stop_event.is_set():
        os.stat(path)


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    write_file(path, b"")
    stop_event, appended_bytes = multiprocessing.Event(), multiprocessing.Value("q")
    processes = [
        multiprocessing.Process(
            target=append_small_records, args=(other_path, stop_event, appended_bytes)
        ),
        multiprocessing.Process(target=poll_size, args=(path, stop_event)),
    ]
    for process in processes:
        process.start()
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
    record = b"".join(b"%07d\n" % index for index in range(RECORD_BYTES // 8))
    for _ in range(RECORD_COUNT):
        assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == RECORD_BYTES
        os.fsync(descriptor)
    os.close(descriptor)
    stop_event.set()
    for process in processes:
        process.join()
    content = read_file(other_path)
    actual = (content.count(record), content.count(b"B"), len(content))
    expected = (
        RECORD_COUNT,
        appended_bytes.value,
        RECORD_COUNT * RECORD_BYTES + appended_bytes.value,
    )
    if actual != expected:
        return f"intact records, bytes of the other mount and size: {actual}, expected {expected}"


run_scenario(check_cluster, nodes=6, drive_size="256MiB")

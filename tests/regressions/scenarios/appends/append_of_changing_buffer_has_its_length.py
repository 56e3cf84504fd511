# Bug: K609
"""An O_APPEND write adds exactly the returned number of bytes.

Another process increments an 8-byte counter in the shared buffer during each write, so only
those 8 bytes are indeterminate. With --control, the counter is outside the written range.
"""

import mmap
import os
import signal
import time

from harness.cluster import log
from harness.files import MIB, generate_bytes, read_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT = 4 * MIB, 8
COUNTER_OFFSET = RECORD_BYTES if IS_CONTROL else MIB + 4096
HEADER = b"RECORD-HEADER..."


def increment_counter(buffer):
    for value in range(1 << 62):
        buffer[COUNTER_OFFSET : COUNTER_OFFSET + 8] = value.to_bytes(8, "little")
        time.sleep(0.0002)


def append_records(path, buffer):
    """Return the sum of the results of `write`."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    record = memoryview(buffer)[:RECORD_BYTES]
    written_bytes = sum(os.write(descriptor, record) for _ in range(RECORD_COUNT))
    os.fsync(descriptor)
    os.close(descriptor)
    return written_bytes


def describe_violation(path, written_bytes):
    content = read_file(path)
    offsets = range(0, written_bytes, RECORD_BYTES)
    missing_count = sum(not content.startswith(HEADER, offset) for offset in offsets)
    log(f"{path}: {written_bytes=} size={len(content)} {missing_count=}")
    if len(content) != written_bytes or missing_count:
        return (
            f"write returned {written_bytes} bytes in all, the file has {len(content)}, and"
            f" {missing_count} of {RECORD_COUNT} records are not at their offset"
        )


def check_appends(cluster):
    buffer = mmap.mmap(-1, RECORD_BYTES + 4096)
    buffer[:RECORD_BYTES] = HEADER + generate_bytes(0, RECORD_BYTES - len(HEADER))
    if (pid := os.fork()) == 0:
        increment_counter(buffer)
    try:
        local_path = f"{cluster.scratch_directory}/log"
        assert not describe_violation(local_path, append_records(local_path, buffer))
        written_bytes = append_records(f"{cluster.mounts[0]}/log", buffer)
    finally:
        os.kill(pid, signal.SIGKILL)
    return describe_violation(f"{cluster.mounts[1]}/log", written_bytes)


run_scenario(check_appends)

# Bug: K661
"""`fallocate` reserves a range, so that stores there cannot fail for space.

A program allocates a file, maps it, and stores each byte once, in records of 1,000 bytes over 6 s,
while the cluster is full. Its `msync` must succeed, and another mount must read all records.
`--control` stores records of one page each.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import fill_drives, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT = 4096 if IS_CONTROL else 1000, 120


def use_remaining_space(directory):
    for size_bytes in (4096, 100):
        path = f"{directory}/{time.monotonic_ns()}"
        while (outcome := get_outcome(write_file, path, b"x" * size_bytes)) == "ok":
            path = f"{directory}/{time.monotonic_ns()}"
        assert outcome == "ENOSPC", outcome


def check_stores(cluster):
    first, second = cluster.mounts
    expected = generate_bytes(1, RECORD_BYTES * RECORD_COUNT).replace(b"\0", b"\1")
    descriptor = os.open(f"{first}/array", os.O_CREAT | os.O_RDWR)
    os.posix_fallocate(descriptor, 0, len(expected))
    fill_drives(second)
    for _ in range(2):
        use_remaining_space(second)
        time.sleep(3)
    mapping = mmap.mmap(descriptor, len(expected))
    for offset in range(0, len(expected), RECORD_BYTES):
        mapping[offset : offset + RECORD_BYTES] = expected[offset : offset + RECORD_BYTES]
        time.sleep(0.05)
    outcome = get_outcome(mapping.flush)
    get_outcome(mapping.close), get_outcome(os.close, descriptor)
    time.sleep(5)
    missing_bytes = read_file(f"{second}/array").count(0)
    log(f"msync: {outcome}; {missing_bytes} of {len(expected)} bytes are missing")
    if outcome != "ok" or missing_bytes:
        return f"msync of an allocated range gave {outcome}, and {missing_bytes} bytes were dropped"


run_scenario(check_stores, timeout=280, drive_size="32MiB")

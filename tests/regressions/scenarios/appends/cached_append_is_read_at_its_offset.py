# Bug: K45
"""After another mount has shortened a file, a read under a lock shows an append at a wrong offset.

The descriptor gets `O_APPEND` from `fcntl`. The control calls `fstat` before the append.
"""

import fcntl
import itertools
import os

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, RECORD_BYTES = 58_190, 57_887


def run_round(paths, old_size_bytes, read_bytes):
    content, record = os.urandom(old_size_bytes), os.urandom(RECORD_BYTES)
    write_file(paths[1], content)
    descriptor = os.open(paths[0], os.O_RDWR)
    os.truncate(paths[1], SIZE_BYTES)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if IS_CONTROL:
        os.fstat(descriptor)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, record)
    actual, expected = b"", content[:SIZE_BYTES] + record
    while part := os.pread(descriptor, read_bytes, len(actual)):
        actual += part
    os.close(descriptor)
    if actual != expected:
        wrong_count = sum(left != right for left, right in zip(actual, expected, strict=False))
        is_stored = read_file(paths[1]) == expected
        return f"{old_size_bytes=} {read_bytes=}: {len(actual)=} {wrong_count=} {is_stored=}"


def test_append(cluster):
    cases = itertools.product((60_000, 81_920, 200_000), (9000, 65_536, 1 << 20))
    results = [
        run_round([f"{mount}/file{index}" for mount in cluster.mounts], *case)
        for index, case in enumerate(cases)
    ]
    return list(filter(None, results))


run_scenario(test_append, nodes=5)

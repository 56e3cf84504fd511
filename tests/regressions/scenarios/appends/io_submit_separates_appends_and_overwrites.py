# Bug: K1
"""Each io_submit has an overwrite and appends with RWF_APPEND, some with equal bytes, beside a
stat and another mount's appends. Every record must be in the file once, and whole.
"""

import collections
import ctypes
import os

from harness.calls import start_thread
from harness.files import MIB, read_file, write_file
from harness.libc import submit_writes
from harness.scenario import run_scenario

HEADER, OTHER_RECORD, ROUND_COUNT = b"header\n", b"other\n", 4
RECORDS = [b"small\n", *[b"a" * 2 * MIB + b"\n"] * 2, b"b" * MIB + b"\n", b"small\n"]


def submit_records(descriptor):
    buffers = [ctypes.create_string_buffer(data, len(data)) for data in (*RECORDS, HEADER)]
    writes = [
        (descriptor, ctypes.addressof(data), len(data), 0, os.RWF_APPEND * (data.raw != HEADER))
        for data in buffers
    ]
    for _ in range(ROUND_COUNT):
        assert submit_writes(writes) == list(map(len, buffers))
    os.close(descriptor)


def check_cluster(cluster):
    problems = []
    for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DIRECT):
        path, other_path = (f"{mount}/log{flags}" for mount in cluster.mounts)
        write_file(path, bytes(len(HEADER)))
        expected = collections.Counter([HEADER, *RECORDS * ROUND_COUNT])
        future = start_thread(submit_records, os.open(path, flags))
        while not future.done():
            write_file(other_path, OTHER_RECORD, os.O_APPEND)
            expected[OTHER_RECORD] += 1
            os.stat(path)
        future.result()
        actual = collections.Counter(read_file(other_path).splitlines(keepends=True))
        if actual != expected:
            missing, extra = (
                list(map(len, rest)) for rest in (expected - actual, actual - expected)
            )
            problems.append(f"flags={flags:o}: record lengths {extra} instead of {missing}")
    return problems


run_scenario(check_cluster, nodes=5)

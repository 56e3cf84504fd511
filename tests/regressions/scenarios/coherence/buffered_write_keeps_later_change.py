# Bug: K138
"""On a healthy cluster, a buffered write replaces another mount's later, fsynced and closed change,
if that change is a store to a mapping, a hole, a truncation above the committed size, or a write
whose modification time was then set back.

With --control the earlier write is fsynced before the change.
"""

import ctypes
import mmap
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import KIB, read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

LENGTH_BYTES = 16 * KIB
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, UTIME_OMIT = 1, 2, (1 << 30) - 2


def store_to_mapping(descriptor):
    with mmap.mmap(descriptor, LENGTH_BYTES) as mapping:
        mapping[:] = b"B" * LENGTH_BYTES
        mapping.flush()


def punch_hole(descriptor):
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    assert LIBC.fallocate(descriptor, mode, ctypes.c_long(0), ctypes.c_long(LENGTH_BYTES)) == 0


def write_and_set_time(descriptor):
    os.write(descriptor, b"B" * LENGTH_BYTES)
    assert LIBC.futimens(descriptor, (ctypes.c_long * 4)(0, UTIME_OMIT, 10**9, 0)) == 0


def truncate_file(descriptor):
    os.ftruncate(descriptor, 100)


def check_cluster(cluster):
    violations = []
    for change in (store_to_mapping, punch_hole, write_and_set_time, truncate_file):
        paths = [f"{mount}/{change.__name__}" for mount in cluster.mounts]
        write_file(paths[0], b"" if change is truncate_file else b"O" * LENGTH_BYTES)
        earlier_descriptor = os.open(paths[0], os.O_WRONLY)
        os.write(earlier_descriptor, b"A" * LENGTH_BYTES)
        if IS_CONTROL:
            os.fsync(earlier_descriptor)
        time.sleep(0.3)
        later_descriptor = os.open(paths[1], os.O_RDWR)
        change(later_descriptor)
        os.fsync(later_descriptor)
        os.close(later_descriptor)
        expected = read_file(paths[2])
        time.sleep(3)
        outcome = get_outcome(os.close, earlier_descriptor)
        assert outcome in ("ok", "ESTALE")
        if change is truncate_file and outcome == "ok":
            # The truncation keeps the written bytes below its size.
            expected = b"A" * 100
        actual = read_file(paths[2])
        result = (
            f"{change.__name__}: {len(actual)} x {actual[:1]},"
            f" expected {len(expected)} x {expected[:1]}"
        )
        log(result)
        if actual != expected:
            violations.append(result)
    return violations


run_scenario(check_cluster, drive_size="64MiB", nodes=5, mounts=3)

# Bug: K278
"""While a write beyond the known size is buffered, a read returns zeros for the bytes that another
mount has appended before that write. With --control, an fstat precedes the first read.
"""

import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 4096


def write_beyond_remote_append(cluster, name, flags=0):
    paths = [f"{mount}/{name}" for mount in cluster.mounts]
    write_file(paths[0], b"A" * RECORD_BYTES)
    descriptor = os.open(paths[0], os.O_RDWR | flags)
    write_file(paths[1], b"B" * RECORD_BYTES, os.O_APPEND)
    os.pwrite(descriptor, b"C" * RECORD_BYTES, 2 * RECORD_BYTES)
    return descriptor


def check_seek(cluster, whence, expected):
    descriptor = write_beyond_remote_append(cluster, f"seek{whence}")
    actual = os.lseek(descriptor, RECORD_BYTES, whence)
    os.close(descriptor)
    if actual != expected:
        return f"lseek with whence={whence} returned {actual}, expected {expected}"


def check_read(cluster, name, flags):
    descriptor = write_beyond_remote_append(cluster, name, flags)
    if IS_CONTROL:
        os.fstat(descriptor)
    zero_counts = [os.pread(descriptor, RECORD_BYTES, RECORD_BYTES).count(0)]
    os.fsync(descriptor)
    os.fstat(descriptor)
    zero_counts.append(os.pread(descriptor, RECORD_BYTES, RECORD_BYTES).count(0))
    os.close(descriptor)
    if any(zero_counts):
        return f"{name} reads before and after fsync and fstat have zero_counts={zero_counts}"


def check_cluster(cluster):
    violations = [
        check_read(cluster, "cached", 0),
        check_read(cluster, "direct", os.O_DIRECT),
        check_seek(cluster, os.SEEK_DATA, RECORD_BYTES),
        check_seek(cluster, os.SEEK_HOLE, 3 * RECORD_BYTES),
    ]
    return list(filter(None, violations))


run_scenario(check_cluster, nodes=5)

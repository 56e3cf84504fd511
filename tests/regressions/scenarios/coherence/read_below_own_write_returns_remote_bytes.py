# Bug: K277
"""After a cached write beyond its host's size, a read returns zeros for the bytes with which
another mount has extended the file. With --control, an fstat precedes the write.
"""

import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 500


def check_write(cluster, offset):
    paths = [f"{mount}/records-{offset}" for mount in cluster.mounts]
    write_file(paths[0], b"A" * RECORD_BYTES)
    descriptor = os.open(paths[0], os.O_RDWR)
    os.pread(descriptor, RECORD_BYTES, 0)
    write_file(paths[1], b"B" * RECORD_BYTES, os.O_APPEND)
    if IS_CONTROL:
        os.fstat(descriptor)
    os.pwrite(descriptor, b"C" * RECORD_BYTES, offset)
    os.fsync(descriptor)
    size_bytes = os.fstat(descriptor).st_size
    record = os.pread(descriptor, RECORD_BYTES, RECORD_BYTES)
    os.close(descriptor)
    if record != b"B" * RECORD_BYTES:
        return (
            f"after a write at offset={offset} and st_size={size_bytes}, pread returned"
            f" {record.count(0)} zeros for mount 1's {RECORD_BYTES} appended bytes"
        )


def check_cluster(cluster):
    violations = [check_write(cluster, offset) for offset in (2 * RECORD_BYTES, 20_000)]
    return list(filter(None, violations))


run_scenario(check_cluster, nodes=5)

# Bug: K276
"""A mount that stores to its last page and extends the file commits zeros over the bytes that
another mount has written and fsynced in that page. With --control, an fstat precedes the store.
"""

import mmap
import os

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 500
EXTENSIONS = {
    "pwrite": lambda descriptor: os.pwrite(descriptor, b"C" * RECORD_BYTES, 2 * RECORD_BYTES),
    "pwrite_to_later_page": lambda descriptor: os.pwrite(descriptor, b"C", 20_000),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 2 * RECORD_BYTES, RECORD_BYTES),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 3 * RECORD_BYTES),
}


def check_extension(cluster, call_name, is_store_first):
    paths = [f"{mount}/{call_name}-{is_store_first}" for mount in cluster.mounts]
    first = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    os.write(first, b"A" * RECORD_BYTES)
    os.fsync(first)
    with mmap.mmap(first, RECORD_BYTES) as header:
        second = os.open(paths[1], os.O_WRONLY)
        os.pwrite(second, b"B" * RECORD_BYTES, RECORD_BYTES)
        os.fsync(second)
        os.close(second)
        if IS_CONTROL:
            os.fstat(first)
        value = header[0] + 1
        if is_store_first:
            header[0] = value
        EXTENSIONS[call_name](first)
        if not is_store_first:
            header[0] = value
        os.fsync(first)
    os.close(first)
    record = read_file(paths[1])[RECORD_BYTES : 2 * RECORD_BYTES]
    if record != b"B" * RECORD_BYTES:
        return (
            f"{call_name}, is_store_first={is_store_first}: {record.count(0)} of mount 1's"
            f" {RECORD_BYTES} fsynced bytes are zero"
        )


def check_cluster(cluster):
    violations = [
        check_extension(cluster, call_name, is_store_first)
        for call_name in EXTENSIONS
        for is_store_first in (True, False)
    ]
    return list(filter(None, violations))


run_scenario(check_cluster, nodes=5)

"""Cached reads of files that another mount has shortened since their open."""

import fcntl
import functools
import os

from harness.files import write_file

OLD_SIZE_BYTES, NEW_SIZE_BYTES, FILE_COUNT = 135_000, 100_000, 40


def open_readers(writer_mount, reader_mount):
    for index in range(FILE_COUNT):
        write_file(f"{writer_mount}/{index}", b"o" * OLD_SIZE_BYTES)
    return [os.open(f"{reader_mount}/{index}", os.O_RDWR) for index in range(FILE_COUNT)]


def check_reads(writer_mount, readers):
    wrong_count, expected = 0, b"n" * NEW_SIZE_BYTES
    for index, reader in enumerate(readers):
        write_file(f"{writer_mount}/{index}", expected)
        fcntl.flock(reader, fcntl.LOCK_SH)
        wrong_count += b"".join(iter(functools.partial(os.read, reader, 65536), b"")) != expected
    return f"{wrong_count} of {FILE_COUNT} reads under a lock were wrong" * (wrong_count > 0)

# Bug: K63
"""One mount rewrites a file with shorter content under an exclusive lock, and closes it. Another
mount then takes a shared lock on a descriptor that it had open, and reads zeros beyond the end of
the file. No calls overlap. The control keeps the file's size.
"""

import collections
import fcntl
import functools
import os
import time

from harness.files import write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    failures, round_count = collections.Counter(), 0
    for old_size, new_size, read_size in [(135_000, 100_000, 65536), (20_000, 10_000, 4096)] * 50:
        round_count += 1
        paths, expected = (
            [f"{mount}/{round_count}" for mount in cluster.mounts],
            b"n" * (old_size if IS_CONTROL else new_size),
        )
        write_file(paths[0], b"o" * old_size)
        reader, writer = os.open(paths[1], os.O_RDONLY), os.open(paths[0], os.O_WRONLY)
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.ftruncate(writer, 0)
        write_all(writer, expected)
        os.fsync(writer)
        os.close(writer)
        time.sleep(0.1)
        fcntl.flock(reader, fcntl.LOCK_SH)
        actual = b"".join(iter(functools.partial(os.read, reader, read_size), b""))
        os.close(reader)
        if actual != expected:
            failures[
                f"{len(actual)} bytes with {actual.count(0)} zeros instead of {len(expected)}"
                " without"
            ] += 1
    if failures:
        return (
            f"{sum(failures.values())} of {round_count} reads under a lock were wrong:"
            f" {dict(failures)}"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

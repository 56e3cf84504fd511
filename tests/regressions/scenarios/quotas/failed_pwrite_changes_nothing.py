# Bug: K143
"""A `pwrite` that fails with EDQUOT still overwrites fsynced bytes, in each page that a store has
dirtied. The next `fsync` succeeds and commits them.

With --control, `msync` cleans the page first.
"""

import mmap
import os

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, WRITE_OFFSET, STORE_OFFSETS = 15_000, 100, (0, 200, 9000, 14_999)


def check_cluster(cluster):
    (directory, other_directory), problems = (f"{mount}/team" for mount in cluster.mounts), []
    os.mkdir(directory)
    for offset in STORE_OFFSETS:
        write_file(f"{directory}/{offset}", b"o" * SIZE_BYTES)
    cluster.check_admin("quota set --path", directory, "--bytes", SIZE_BYTES)
    for offset in STORE_OFFSETS:
        expected = bytearray(b"o" * SIZE_BYTES)
        with open(f"{directory}/{offset}", "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as view:
            view[offset] = expected[offset] = 1
            if IS_CONTROL:
                view.flush()
            try:
                count = os.pwrite(file.fileno(), b"N" * 2 * SIZE_BYTES, WRITE_OFFSET)
            except OSError:
                count = 0
            assert count < SIZE_BYTES
            expected[WRITE_OFFSET : WRITE_OFFSET + count] = b"N" * count
            os.fsync(file.fileno())
            if not view[:] == read_file(f"{other_directory}/{offset}") == expected:
                problems.append(f"wrong bytes after a store at {offset} and a write of {count}")
    return problems


run_scenario(check_cluster, nodes=5)

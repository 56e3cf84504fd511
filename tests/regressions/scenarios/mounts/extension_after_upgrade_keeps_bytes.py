# Bug: K602
"""After one upgrade, a `pwrite` at the end of a mapped file must not be committed as zeros.

One thread stores to the last page, writes at the end of the file, and calls `fsync`. The mount is
idle during the upgrade, and nothing else uses the files. The control has no upgrade. It needs Linux
6.17 or later.
"""

import mmap
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, SIZE_BYTES, RECORD = 480, 5000, b"0123456789"


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    files = []
    for index in range(FILE_COUNT):
        write_file(f"{mount}/{index}", b"x" * SIZE_BYTES)
        descriptor = os.open(f"{mount}/{index}", os.O_RDWR)
        files.append((descriptor, mmap.mmap(descriptor, 0)))
    if not IS_CONTROL:
        cluster.upgrade_mount()
    time.sleep(2)
    for descriptor, mapping in files:
        mapping[SIZE_BYTES - 1] = ord("y")
        assert os.pwrite(descriptor, RECORD, SIZE_BYTES) == len(RECORD)
        os.fsync(descriptor)
    records = [read_file(f"{other_mount}/{index}")[SIZE_BYTES:] for index in range(FILE_COUNT)]
    if wrong_records := [record for record in records if record != RECORD]:
        return (
            f"after a successful pwrite and fsync, {len(wrong_records)} of {FILE_COUNT} files "
            f"end in {set(wrong_records)}, expected {RECORD}"
        )
    return None


run_scenario(check_cluster, nodes=5)

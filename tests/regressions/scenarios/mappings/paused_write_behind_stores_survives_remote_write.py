# Bug: K333
"""A paused mount has buffered stores, and then a write to another page. A second mount writes to a
third page, and their shard forgets that. The first mount drops its bytes with ESTALE. It must do so
only if the second mount has overwritten that write.

With --control, the shard remembers the changes.
"""

import ctypes
import mmap
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.forgotten_changes import run_forgotten_change
from harness.scenario import IS_CONTROL, run_scenario

SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
# For each file: the page of the other mount's write, and the valid pairs of the outcome and the
# pages' first bytes. On a slow host, a write can commit before the pause.
CASES = {
    "disjoint": (2, [("ok", b"swb")]),
    "overlapping": (1, [("ESTALE", b"obo"), ("ESTALE", b"sbo"), ("ok", b"sbo")]),
}


def check_cluster(cluster):
    directory, other_directory = cluster.mounts
    descriptors, mappings, violations = {}, {}, []
    for name in CASES:
        write_file(f"{directory}/{name}", b"o" * 3 * mmap.PAGESIZE)
        descriptors[name] = os.open(f"{directory}/{name}", os.O_RDWR)
        mappings[name] = mmap.mmap(descriptors[name], mmap.PAGESIZE)
        assert mappings[name][:1] == b"o"
    for name, descriptor in descriptors.items():
        mappings[name][:1], zero = b"s", ctypes.c_int64(0)
        ctypes.CDLL(None).sync_file_range(descriptor, zero, zero, SYNC_FILE_RANGE_WRITE_AND_WAIT)
        os.pwrite(descriptor, b"w", mmap.PAGESIZE)

    def change_files():
        for name, (page_index, _) in CASES.items():
            with open(f"{other_directory}/{name}", "r+b") as file:
                os.pwrite(file.fileno(), b"b", page_index * mmap.PAGESIZE)

    run_forgotten_change(cluster, change_files, not IS_CONTROL)
    for name, (_, expected) in CASES.items():
        outcome = get_outcome(os.fsync, descriptors[name])
        actual = read_file(f"{other_directory}/{name}")[:: mmap.PAGESIZE]
        if (outcome, actual) not in expected:
            violations.append(f"{name}: fsync returned {outcome}, and the pages have {actual}")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)

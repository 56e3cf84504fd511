# Bug: K260
"""A paused mount has buffered stores to one file, and a write to a hole of another. A second mount
writes other bytes of those files, and their shard forgets that. The first mount then drops its
bytes with ESTALE. It must do so only for files that the second mount has truncated or overwritten.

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
# For each file: the other mount's data and flags, and the expected content.
CASES = {
    "stores": (b"bb", 0, b"bb\0aa"),
    "write": (b"bb", 0, b"bb\0aa"),
    "stores-truncated": (bytes(5), os.O_TRUNC, bytes(5)),
    "write-truncated": (b"bb", os.O_TRUNC, b"bb"),
    "write-overwritten": (b"bbbbb", 0, b"bbbbb"),
}


def check_cluster(cluster):
    directory, other_directory = cluster.mounts
    descriptors, mappings = {}, []
    for name in CASES:
        write_file(f"{directory}/{name}", bytes(5) if "stores" in name else b"")
        descriptors[name] = os.open(f"{directory}/{name}", os.O_RDWR)
        if "stores" in name:
            mappings.append(mmap.mmap(descriptors[name], 0))
            assert mappings[-1][0] == 0
    for mapping in mappings:
        mapping[3:] = b"aa"
    for name, descriptor in descriptors.items():
        if "stores" in name:
            zero = ctypes.c_int64(0)
            ctypes.CDLL(None).sync_file_range(
                descriptor, zero, zero, SYNC_FILE_RANGE_WRITE_AND_WAIT
            )
        else:
            os.pwrite(descriptor, b"aa", 3)

    def change_files():
        for name, (data, flags, _) in CASES.items():
            write_file(f"{other_directory}/{name}", data, flags=flags)

    run_forgotten_change(cluster, change_files, not IS_CONTROL)
    violations = []
    for name, (_, _, expected) in CASES.items():
        outcome = get_outcome(os.fsync, descriptors[name])
        actual = read_file(f"{other_directory}/{name}")
        if actual != expected or (b"aa" in expected and outcome != "ok"):
            violations.append(f"{name}: fsync returned {outcome}, and the file has {actual}")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)

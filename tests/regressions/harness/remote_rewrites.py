"""Stores to a mapping of a file that another mount has rewritten."""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL


def check_store_after_rewrite(cluster, **write_options):
    path, other_path = (f"{mount}/array" for mount in cluster.mounts)
    write_file(other_path, bytes(MIB))
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    assert mapping[0] == 0
    write_file(other_path, bytes(MIB), **write_options)
    time.sleep(1)
    if IS_CONTROL:
        os.close(os.open(path, os.O_RDONLY))
    mapping[:] = b"s" * MIB
    outcome = get_outcome(mapping.flush)
    if lost_bytes := read_file(other_path).count(0):
        return f"msync returned {outcome}, and {lost_bytes} stored bytes are lost"

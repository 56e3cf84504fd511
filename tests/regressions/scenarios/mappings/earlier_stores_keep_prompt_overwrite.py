# Bug: K161
"""A rank stores to a mapped file of zeros. Directly afterwards, another mount writes zeros to the
file and fsyncs it. The write-back of the earlier stores replaces them.

With --control, the stores are synced first.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

ZEROS = bytes(mmap.PAGESIZE)


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, ZEROS)
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[:] = b"A" * len(ZEROS)
    if IS_CONTROL:
        mapping.flush()
    write_file(other_path, ZEROS, flags=0)
    get_outcome(mapping.flush)
    if stored_bytes := read_file(other_path).count(b"A"):
        return f"the file has {stored_bytes} bytes of the earlier stores"


run_scenario(check_cluster, nodes=5)

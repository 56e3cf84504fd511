# Bug: K161
"""A rank keeps a mapping while another mount truncates and rewrites the file. Its stores of one
second later are dropped, although no other mount changes the file after them.

With --control, the rank opens the file again before it stores.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/array" for mount in cluster.mounts)
    write_file(other_path, bytes(MIB))
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    assert mapping[0] == 0
    write_file(other_path, bytes(MIB))
    time.sleep(1)
    if IS_CONTROL:
        os.close(os.open(path, os.O_RDONLY))
    mapping[:] = b"s" * MIB
    outcome = get_outcome(mapping.flush)
    if lost_bytes := read_file(other_path).count(0):
        return f"msync returned {outcome}, and {lost_bytes} stored bytes are lost"


run_scenario(check_cluster, nodes=5)

# Bug: K351
"""A truncation commits, and its caller is killed before the reply. Another process on that mount
then extends the file. Its descriptor reads the removed bytes, and its stores fail with ESTALE.

With --control, no caller is killed.
"""

import mmap
import multiprocessing
import os
import time

from harness.calls import get_outcome, wait_until
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 8192


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    write_file(paths[0], b"A" * FILE_BYTES)
    descriptor = os.open(paths[0], os.O_RDWR)
    assert os.pread(descriptor, FILE_BYTES, 0) == b"A" * FILE_BYTES
    get_outcome(os.getxattr, descriptor, "security.capability")
    selector = f"meta skgid {cluster.get_group_id('mount-0')}"
    rules = f"{selector} ct mark set 7 accept\nct mark 7 meta mark set 1"
    cluster.network.replace_table("partition", rules)
    process = multiprocessing.Process(target=os.ftruncate, args=[descriptor, 0])
    process.start()
    # On a slow host, the call may wait for an earlier reply instead. The mounts must agree anyway.
    wait_until(lambda: os.stat(paths[1]).st_size == 0, 10)
    if not IS_CONTROL:
        process.kill()
        process.join()
    time.sleep(4)
    cluster.network.remove_partitions()
    process.join()
    os.ftruncate(descriptor, FILE_BYTES)
    violations, expected = [], read_file(paths[1]).count(0)
    if (zero_count := os.pread(descriptor, FILE_BYTES, 0).count(0)) != expected:
        violations.append(f"zero_count={zero_count}, expected {expected}")
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    mapping[:4] = b"BBBB"
    outcome = get_outcome(mapping.flush)
    if (prefix := read_file(paths[1])[:4]) != b"BBBB":
        violations.append(f"msync returned {outcome}, and the file starts with {prefix}")
    return violations


run_scenario(check_cluster, nodes=5, has_network_faults=True)

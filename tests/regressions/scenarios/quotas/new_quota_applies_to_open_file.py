# Bug: K140
"""A directory gets its first quota while a file without a lock is open. Seconds later, an extension
above that quota is still accepted, so the program keeps the overwrite that refers to it.

One file is idle meanwhile, and one always has buffered writes. With --control, the quota precedes
the `open`.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import KIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

HEADER_BYTES, EXTENSION = 4 * KIB, b"n" * 128 * KIB


def check_case(cluster, name):
    directory, other_directory = (f"{mount}/{name}" for mount in cluster.mounts)
    quota_arguments = "quota set --path", directory, "--bytes", 64 * KIB
    os.mkdir(directory)
    write_file(f"{directory}/table", bytes(HEADER_BYTES))
    if IS_CONTROL:
        cluster.check_admin(*quota_arguments)
        time.sleep(3)
    descriptor = os.open(f"{directory}/table", os.O_WRONLY)
    os.pwrite(descriptor, b"old", 0)
    cluster.check_admin(*quota_arguments)
    for _ in range(300):
        time.sleep(0.01)
        if name == "busy":
            os.pwrite(descriptor, b"old", 0)
    os.pwrite(descriptor, b"new", 0)
    os.fsync(descriptor)
    if get_outcome(os.pwrite, descriptor, EXTENSION, HEADER_BYTES) != "ok":
        os.pwrite(descriptor, b"old", 0)
    outcome = get_outcome(os.close, descriptor)
    content = read_file(f"{other_directory}/table")
    if content.startswith(b"new") and not content.endswith(EXTENSION):
        return [f"{name}: each write succeeded, but the extension is missing; close: {outcome}"]
    return []


def check_cluster(cluster):
    return check_case(cluster, "idle") + check_case(cluster, "busy")


run_scenario(check_cluster, nodes=5)

# Bug: K150
"""The commit of a buffered write sets the modification time back to that of the write. That undoes
the time of another mount's later write or `utime`, so `make` and `find -newer` miss that change.

With --control, the first write is fsynced at once.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    changes = {"write": lambda path: write_file(path, b"later", flags=0), "utime": os.utime}
    violations = []
    for name, change_file in changes.items():
        path, other_path = (f"{mount}/{name}" for mount in cluster.mounts)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"earlier", 100)
        if IS_CONTROL:
            os.fsync(descriptor)
        time.sleep(1)
        change_file(other_path)
        expected_time = os.stat(other_path).st_mtime
        os.close(descriptor)
        if (step_seconds := expected_time - os.stat(other_path).st_mtime) > 0:
            violations.append(f"st_mtime went back by {step_seconds:.2f} s after a {name}")
    return violations


run_scenario(check_cluster, nodes=5)

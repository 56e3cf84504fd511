# Bug: K45
"""An unlock kills a process that holds a write lease on the file, because the mount opens it.

The control takes and releases no lock.
"""

import fcntl
import multiprocessing
import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def read_under_lease(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    os.read(descriptor, 100)
    if not IS_CONTROL:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def test_lease(cluster):
    write_file(f"{cluster.mounts[1]}/file", bytes(100))
    process = multiprocessing.Process(target=read_under_lease, args=[f"{cluster.mounts[0]}/file"])
    process.start()
    process.join()
    if process.exitcode:
        return f"the only user of the file ended with exitcode={process.exitcode}"


run_scenario(test_lease, nodes=5)

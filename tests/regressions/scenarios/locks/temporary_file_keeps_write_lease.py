# Bug: K196
"""The mount records no opener for O_TMPFILE, so its own write-back breaks that file's write lease.

With --control, the file has a name.
"""

import fcntl
import os
import signal

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    signals, mount = [], cluster.mounts[0]
    signal.signal(signal.SIGIO, lambda number, _: signals.append(number))
    path, flags = (f"{mount}/file", os.O_CREAT) if IS_CONTROL else (mount, os.O_TMPFILE)
    descriptor = os.open(path, flags | os.O_RDWR, 0o600)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    os.write(descriptor, b"x" * 8192)
    os.lseek(descriptor, 0, os.SEEK_DATA)
    if signals or fcntl.fcntl(descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK:
        return "the file's only user has lost its lease"


run_scenario(check_cluster, nodes=5, mounts=1)

# Expected violation: the file's only user got SIGIO
# Bug: K45
"""On a mount in its own pid namespace, an unlock breaks its caller's write lease with SIGIO."""

import fcntl
import os
import signal

from harness.calls import start_thread
from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/file", bytes(100))
    descriptor = os.open(f"{start_isolated_mount(cluster)}/file", os.O_RDWR)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    os.read(descriptor, 100)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    start_thread(fcntl.flock, descriptor, fcntl.LOCK_UN)
    return signal.sigtimedwait([signal.SIGIO], 30) and "the file's only user got SIGIO"


run_scenario(check_cluster, nodes=5, mounts=1)

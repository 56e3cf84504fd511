# Bug: K885
"""On a cut-off mount, a fatal signal ends a holder of a lock, also one that would dump core.

A normal exit waits, so that its lock is free afterwards. So does one whose last thread the kernel
has ended with a signal. The control has no partition.
"""

import signal
import subprocess
import sys

from harness.calls import wait_until
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

EXIT_TIMEOUT_SECONDS = 15
SIGNAL_NAMES = ["SIGKILL", "SIGQUIT", "SIGABRT", "SIGSEGV"]
HOLDER_PROGRAM = """
import fcntl, os, resource, signal, sys, threading
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGQUIT, signal.SIG_DFL)
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_SH)
for _ in range(8):
    threading.Thread(target=threading.Event().wait).start()
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def check_cluster(cluster) -> list[str]:
    write_file(f"{cluster.mounts[1]}/lock", b"")
    command = [sys.executable, "-c", HOLDER_PROGRAM, f"{cluster.mounts[0]}/lock"]
    holders = {}
    for name in ["exit", *SIGNAL_NAMES]:
        holders[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holders[name].stdout.readline()
    if not IS_CONTROL:
        cluster.network.isolate_mount("mount-0")
    holders["exit"].stdin.close()
    for name in SIGNAL_NAMES:
        holders[name].send_signal(signal.Signals[name])

    def list_running_holders() -> list[str]:
        return [name for name in SIGNAL_NAMES if holders[name].poll() is None]

    wait_until(lambda: not list_running_holders(), EXIT_TIMEOUT_SECONDS)
    violations = [
        f"a holder runs {EXIT_TIMEOUT_SECONDS} s after {name}" for name in list_running_holders()
    ]
    if not IS_CONTROL and wait_until(lambda: holders["exit"].poll() is not None, 2):
        violations.append("a normal exit has ended before the release of its lock")
    cluster.network.remove_partitions()
    assert holders["exit"].wait(60) == 0
    return violations


run_scenario(check_cluster, nodes=5, shards=1, has_network_faults=True)

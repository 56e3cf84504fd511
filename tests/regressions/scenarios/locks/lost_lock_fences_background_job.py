# Bug: K146
"""A background job that has inherited a lock and lost it replaces the next holder's checkpoint.

The shell that took the lock has exited. In the control, it waits for the job.
"""

import fcntl
import os
import subprocess

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SCRIPT = """
exec 8<&0 9>lock
flock 9
{ echo started; read line <&8; echo old >first.tmp && mv first.tmp checkpoint; } &
"""


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    command = ["sh", "-c", SCRIPT + ("wait" if IS_CONTROL else "")]
    shell = subprocess.Popen(
        command, cwd=first_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert shell.stdout.readline() == b"started\n"
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/second.tmp", b"new\n")
    os.rename(f"{second_mount}/second.tmp", f"{second_mount}/checkpoint")
    cluster.network.remove_partitions()
    shell.communicate(b"\n")
    if (actual := read_file(f"{second_mount}/checkpoint")) != b"new\n":
        return f"the former holder replaced the lock holder's checkpoint with {actual}"


run_scenario(check_cluster, nodes=5, has_network_faults=True)

# Bug: K147
"""The fence refuses a former lock holder's write to a log. That drops the buffered writes of an
unrelated process, which were issued after the outage, and its descriptor fails from then on.

With --control, the former holder writes to another file.
"""

import fcntl
import os
import subprocess

from harness.calls import get_outcome
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

SCRIPT = 'exec 8>>"$0" 9>lock; flock 9; echo locked; read line; echo holder >&8'


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    command = ["sh", "-c", SCRIPT, "other" if IS_CONTROL else "log"]
    holder = subprocess.Popen(
        command, cwd=first_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert holder.stdout.readline() == b"locked\n"
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.network.remove_partitions()
    descriptor = os.open(f"{first_mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"record\n")
    holder.communicate(b"\n")
    assert holder.returncode != 0
    if (outcome := get_outcome(os.fsync, descriptor)) != "ok":
        content = read_file(f"{second_mount}/log")
        return f"fsync of a process without a lost lock gave {outcome}, and the log has {content}"


run_scenario(check_cluster, nodes=5, has_network_faults=True)

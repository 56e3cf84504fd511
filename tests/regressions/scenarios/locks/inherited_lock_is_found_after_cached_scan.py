# Bug: K193
"""A job with an inherited lock escapes the fence, if another process has briefly held any lock.

The mount caches the job's ancestors and its inherited files for 10 s each. It computes the second
from the first, which still names the exited shell, and uses it after the first has expired.
In the control, nobody takes the unrelated lock.
"""

import fcntl
import os
import subprocess
import sys
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

JOB = """
import os, sys
descriptor = os.open("log", os.O_WRONLY | os.O_APPEND)
print("ready", flush=True)
for line in sys.stdin:
    try:
        os.write(descriptor, line.encode())
        os.fsync(descriptor)
        print("ok", flush=True)
    except OSError as error:
        print(error, flush=True)
"""
SCRIPT = 'exec 9>lock 8<&0; flock 9; "$0" -c "$1" <&8 & sleep 2'


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    write_file(f"{second_mount}/log", b"")
    shell = subprocess.Popen(
        ["sh", "-c", SCRIPT, sys.executable, JOB],
        cwd=first_mount,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    assert shell.stdout.readline() == b"ready\n"
    start_time = time.monotonic()
    shell.wait()
    time.sleep(start_time + 7 - time.monotonic())
    other = subprocess.Popen(
        ["true"] if IS_CONTROL else ["flock", f"{first_mount}/unrelated", "sleep", "2"]
    )
    time.sleep(1)
    shell.stdin.write(b"1 first\n")
    assert shell.stdout.readline() == b"ok\n"
    other.wait()
    time.sleep(max(start_time + 12 - time.monotonic(), 0))
    cluster.network.isolate_mount("mount-0")
    shell.stdin.write(b"2 first\n")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/log", b"2 second\n", os.O_APPEND)
    time.sleep(10)  # The sessions on all shards have expired.
    cluster.network.remove_partitions()
    outcome = shell.stdout.readline()
    if (content := read_file(f"{second_mount}/log")) != b"1 first\n2 second\n":
        return f"the former holder's fsync gave {outcome}, and the log has {content}"


run_scenario(check_cluster, nodes=5, has_network_faults=True)

# Bug: K712
# Bug: K712
"""The loss of a lock drops no store of an unrelated process to an unrelated file.

The former holder keeps starting short-lived children, none of which opens a file of the mount.
In the control it starts none.
"""

import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RUN_SECONDS = 15
HOLDER_PROGRAM = """
import fcntl, os, subprocess, sys
fcntl.flock(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
print(flush=True)
sys.stdin.readline()
subprocess.run(sys.argv[2], shell=True)
"""
SCRIPT = "sleep 300" if IS_CONTROL else "while :; do env env true | cat; done"


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/lock", b"")
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, f"{mount}/lock", SCRIPT],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    assert holder.stdout.readline()
    cluster.send_signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.send_signal("mount-0", signal.SIGCONT)
    holder.stdin.write(b"\n")

    write_file(f"{mount}/unrelated", bytes(mmap.PAGESIZE))
    mapping = mmap.mmap(os.open(f"{mount}/unrelated", os.O_RDWR), 0)
    deadline, store_count = time.monotonic() + RUN_SECONDS, 0
    while time.monotonic() < deadline:
        store_count += 1
        mapping[:8] = expected = b"%08d" % store_count
        if (outcome := get_outcome(mapping.flush)) != "ok":
            actual = read_file(f"{other_mount}/unrelated")[:8]
            return f"msync gave {outcome}, and the file has {actual}, expected {expected}"
    print(f"store_count={store_count}")
    return None


run_scenario(check_cluster, nodes=5, shards=1, drive_model="none")

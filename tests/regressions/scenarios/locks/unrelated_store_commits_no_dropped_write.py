# Bug: K717
"""A write that was dropped with a lost lock must never be committed.

The holder's `pwrite` is buffered when its mount is paused. The next holder reads the old bytes, and
keeps the lock. After the pause, an unrelated process on the first mount stores to another byte of
that page. In the control, that process only loads the byte.
"""

import fcntl
import mmap
import os
import signal
import subprocess
import sys

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

UNRELATED_PROGRAM = f"""
import contextlib, mmap, os
mapping = mmap.mmap(os.open("data", os.O_RDWR), 0)
print(mapping[2000])
input()
if not {IS_CONTROL}:
    mapping[2000] = 1
with contextlib.suppress(OSError):
    mapping.flush()
print("done")
"""
HOLDER_PROGRAM = """
import fcntl, os
fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
descriptor = os.open("data", os.O_WRONLY)
print(os.pwrite(descriptor, b"old", 0))
input()
try:
    os.fsync(descriptor)
    print("committed")
except OSError:
    print("dropped")
input()
"""


def start_program(program, directory):
    """Return the process once it has printed its first line."""
    process = subprocess.Popen(
        [sys.executable, "-u", "-c", program],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    assert process.stdout.readline()
    return process


def continue_program(process):
    process.stdin.write(b"\n")
    return process.stdout.readline().strip()


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/lock", b"")
    write_file(f"{other_mount}/data", b"." * mmap.PAGESIZE)
    unrelated_process = start_program(UNRELATED_PROGRAM, mount)
    holder = start_program(HOLDER_PROGRAM, mount)

    cluster.send_signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    assert read_file(f"{other_mount}/data")[:3] == b"..."
    cluster.send_signal("mount-0", signal.SIGCONT)
    assert continue_program(holder) == b"dropped"
    assert continue_program(unrelated_process) == b"done"
    if (actual := read_file(f"{other_mount}/data")[:3]) != b"...":
        return f"under the next holder's lock, the file has changed from b'...' to {actual}"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

"""A lock holder whose descendant writes after its parent has exited and the lock is lost.

The holder starts a background writer through a shell, as `subprocess.run("... &", shell=True)`
does, which closes the lock's descriptor. In a control run, that shell waits for the writer.
"""

import fcntl
import os
import signal
import subprocess
import sys

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL

SCRIPT = """
exec 8<&0
(echo ready; read line <&8; printf old | dd of=data conv=notrunc,fsync status=none; echo $?) &
"""
HOLDER_PROGRAM = """
import fcntl, os, subprocess, sys, time
fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
subprocess.run(sys.argv[1], shell=True)
time.sleep(300)
"""


def check_orphan_is_fenced(cluster, command_prefix=()) -> str | None:
    """The holder has a new session, so only a process of `command_prefix` can adopt within it."""
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/lock", b"")
    write_file(f"{other_mount}/data", b"...")
    script = SCRIPT + ("wait" if IS_CONTROL else "")
    holder = subprocess.Popen(
        [*command_prefix, sys.executable, "-c", HOLDER_PROGRAM, script],
        cwd=mount,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        start_new_session=True,
    )
    try:
        assert holder.stdout.readline() == b"ready\n"
        cluster.send_signal("mount-0", signal.SIGSTOP)
        fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
        write_file(f"{other_mount}/data", b"new", flags=0)
        cluster.send_signal("mount-0", signal.SIGCONT)
        holder.stdin.write(b"continue\n")
        exit_status = int(holder.stdout.readline())
        if (actual := read_file(f"{other_mount}/data")) != b"new" or exit_status == 0:
            return f"the descendant's dd exited with {exit_status}, and the file has {actual}"
        return None
    finally:
        os.killpg(holder.pid, signal.SIGKILL)

# Bug: K724
"""The loss of a lock fences no process of a container that the holder has nothing to do with.

One shell session starts a lock holder on the host, and later a job in a new pid namespace. That
namespace cannot have adopted a descendant of the holder, so the job's writes to its own file must
succeed after the lock is lost. The control runs the job without a pid namespace.
"""

import fcntl
import os
import signal
import subprocess

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

CONTAINER = ["unshare", "--pid", "--fork", "sh", "-c", '"$@"; exit', "sh"]
JOB_SCRIPT = "echo; read line; printf result | dd of=output conv=fsync status=none"


def start_script(prefix: list[str], script: str, directory: str) -> subprocess.Popen:
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    process = subprocess.Popen([*prefix, "sh", "-c", script], cwd=directory, **pipes)
    process.stdout.readline()
    return process


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{mount}/lock", b"")
    holder = start_script(["flock", "lock"], "echo; read line", mount)
    job = start_script([] if IS_CONTROL else CONTAINER, JOB_SCRIPT, mount)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.send_signal("mount-0", signal.SIGCONT)
    errors = job.communicate(b"\n")[1]
    assert holder.poll() is None
    if job.returncode or read_file(f"{other_mount}/output") != b"result":
        return f"the unrelated job exited with {job.returncode}: {errors.decode()}"
    return None


run_scenario(check_cluster, nodes=5, shards=1, drive_model="none")

# Bug: K73
"""For an unknown caller, a removed hard link passes for the source of a rename. While another call
holds the directory's lock, the file's name then gets an alias, whose open waits or fails.
"""

import mmap
import os
import signal
import time

from harness.calls import Call
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    paused_mount, mount = cluster.mounts[0], start_isolated_mount(cluster)
    os.mkdir(directory := f"{mount}/directory")
    for name in ("file", "buffer", "busy"):
        write_file(f"{directory}/{name}", b"content")
    source = os.open(f"{paused_mount}/directory/buffer", os.O_RDONLY)
    buffer = mmap.mmap(source, 0, prot=mmap.PROT_READ)
    descriptor = os.open(f"{directory}/busy", os.O_WRONLY | os.O_APPEND)
    os.link(f"{directory}/file", f"{directory}/link")
    os.unlink(f"{directory}/link")
    # The write waits for its buffer with the file's lock, and the unlink with the directory's.
    cluster.send_signal("mount-0", signal.SIGSTOP)
    for arguments in [(os.write, descriptor, buffer), (os.unlink, f"{directory}/busy")]:
        time.sleep(1)
        Call(*arguments)
    time.sleep(1)
    outcome = Call(read_file, f"{directory}/file").wait_for_outcome(15)
    cluster.send_signal("mount-0", signal.SIGCONT)
    return None if outcome == "ok" else f"the open is {outcome}"


run_scenario(check_cluster, nodes=5, mounts=1)

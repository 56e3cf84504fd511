"""If a mount loses a lock while it has no worker, the next worker fences the holder."""

import fcntl
import os
import signal

from harness.calls import get_outcome
from harness.scenario import run_scenario


def check_fence(cluster):
    mount, other_mount = cluster.mounts
    lock = os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    worker = cluster.get_pid("mount-0")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    os.kill(worker, signal.SIGKILL)
    with open(f"{other_mount}/lock") as other_lock:
        fcntl.flock(other_lock, fcntl.LOCK_EX)
    cluster.send_signal("mount-0", signal.SIGCONT)
    for replace_worker in (lambda: None, cluster.upgrade_mount):
        replace_worker()
        assert get_outcome(os.write, lock, b"stale") == "EIO"
        assert get_outcome(os.mkdir, f"{mount}/journal") == "EIO"
    cluster.launcher.run_command("mkdir", f"{mount}/unrelated")
    assert os.path.exists(f"{other_mount}/unrelated")
    get_outcome(os.close, lock)
    assert get_outcome(os.mkdir, f"{mount}/journal") == "ok"


run_scenario(check_fence, nodes=6)

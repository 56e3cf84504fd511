# Bug: K712
# Bug: K712
"""On a mount without `CAP_SYS_PTRACE`, the loss of one user's lock drops no store of another user
to an unrelated file. In the control, the mount has that capability.
"""

import fcntl
import mmap
import multiprocessing
import os
import signal

from harness.capabilities import drop_ptrace_capability
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import get_outcome_as_user, start_as_user

HOLDER_UID, OTHER_UID = 1000, 2000


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    for name, uid in ("lock", HOLDER_UID), ("unrelated", OTHER_UID):
        write_file(f"{other_mount}/{name}", b"old")
        os.chown(f"{other_mount}/{name}", uid, uid)
    is_locked = multiprocessing.Event()

    def hold_lock():
        fcntl.flock(os.open(f"{mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
        is_locked.set()
        signal.pause()

    def store_bytes():
        mapping = mmap.mmap(os.open(f"{mount}/unrelated", os.O_RDWR), 0)
        mapping[:] = b"new"
        mapping.flush()

    start_as_user(HOLDER_UID, hold_lock)
    assert is_locked.wait(30)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.send_signal("mount-0", signal.SIGCONT)
    outcome = get_outcome_as_user(OTHER_UID, store_bytes)
    if (actual := read_file(f"{other_mount}/unrelated")) != b"new" or outcome != "ok":
        return f"the other user's msync gave {outcome}, and the file has {actual}"
    return None


if not IS_CONTROL:
    drop_ptrace_capability()
run_scenario(check_cluster, nodes=5, shards=1, drive_model="none")

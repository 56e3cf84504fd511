# Bug: K610
"""The end of an exclusive lock fails if, and only if, a file still lacks its holder's write.

Each process locks a file of its own, and most write to another. The worker is then killed and
upgraded. The control omits the kill.
"""

import fcntl
import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

# The lock function, the operation that ends the lock or None for `close`, and the data file's use.
CASES = [
    (fcntl.flock, fcntl.LOCK_UN, "lost"),
    (fcntl.flock, None, "lost"),
    (fcntl.lockf, fcntl.LOCK_UN, "lost"),
    (fcntl.lockf, fcntl.LOCK_SH, "lost"),
    (fcntl.lockf, None, "lost"),
    (fcntl.flock, fcntl.LOCK_UN, "synced"),
    (fcntl.flock, fcntl.LOCK_UN, "rewritten"),
]


def run_holder(mounts, index, barrier, violations) -> None:
    set_lock, operation, use = CASES[index]
    path, other_path = (f"{mount}/data-{index}" for mount in mounts)
    lock = os.open(f"{path}.lock", os.O_CREAT | os.O_RDWR)
    data = os.open(path, os.O_CREAT | os.O_WRONLY)
    set_lock(lock, fcntl.LOCK_EX)
    barrier.wait()
    os.write(data, b"record")
    if use == "synced":
        os.fsync(data)
    barrier.wait()
    barrier.wait()
    expected = ["ok"]
    if use == "lost":
        # A slow host commits the write before the kill, possibly without recording that.
        expected = ["EIO"] if os.stat(other_path).st_size == 0 else ["EIO", "ok"]
    elif use == "rewritten":
        write_file(path, b"record")
    actual = get_outcome(set_lock, lock, operation) if operation else get_outcome(os.close, lock)
    if actual not in expected:
        violations.put(f"{CASES[index]} returned {actual}, expected {expected}")


def check_cluster(cluster) -> list[str]:
    barrier, violations = multiprocessing.Barrier(len(CASES) + 1), multiprocessing.SimpleQueue()
    holders = [
        multiprocessing.Process(target=run_holder, args=(cluster.mounts, i, barrier, violations))
        for i in range(len(CASES))
    ]
    for holder in holders:
        holder.start()
    barrier.wait()
    barrier.wait()
    if not IS_CONTROL:
        cluster.kill_worker()
    cluster.upgrade_mount()
    barrier.wait()
    for holder in holders:
        holder.join()
        assert holder.exitcode == 0
    return [violations.get() for _ in iter(violations.empty, True)]


run_scenario(check_cluster, nodes=5)

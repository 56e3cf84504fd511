# Bug: K680
"""`tree seal` of a directory whose file is being written deadlocks its own mount, if that makes
4,096 other changes on the shard meanwhile. No fault is injected.

The commit must take longer than those changes, so the drives are those of a scale model.
With --control, the mount makes no other metadata changes meanwhile.
"""

import os
import threading
import time

from harness.calls import Call, start_thread
from harness.cluster import log
from harness.files import MIB, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT, HANG_TIMEOUT = 64, 90


def check_seal(cluster):
    mount, is_stopped, changed_paths = cluster.mounts[0], threading.Event(), []

    def change_modes(path):
        while not is_stopped.is_set():
            os.chmod(path, 0o600 + len(changed_paths) % 2 * 0o40)
            changed_paths.append(path)

    os.mkdir(f"{mount}/data")
    paths = [f"{mount}/other-{index}" for index in range(THREAD_COUNT)]
    for path in paths:
        write_file(path, b"")
    descriptor = os.open(f"{mount}/data/part", os.O_CREAT | os.O_WRONLY)
    Call(write_all, descriptor, os.urandom(100 * MIB))
    time.sleep(4)
    seal = Call(lambda: log(cluster.run_binary("tree", "seal", f"{mount}/data", timeout=200)))
    for path in () if IS_CONTROL else paths:
        start_thread(change_modes, path)
    seal.wait_for_outcome(30)
    is_stopped.set()
    log(f"the load has stopped after {len(changed_paths)} changes")
    calls = {"tree seal": seal, "mkdir": Call(os.mkdir, f"{mount}/directory")}
    deadline = time.monotonic() + HANG_TIMEOUT
    pending = [
        name
        for name, call in calls.items()
        if call.wait_for_outcome(deadline - time.monotonic()) == "pending"
    ]
    log(f"pending={pending} status={cluster.format_status()}")
    return pending and f"after {HANG_TIMEOUT} s without load, these calls are pending: {pending}"


run_scenario(
    check_seal,
    nodes=5,
    drives_per_node=1,
    drive_size="256MiB",
    zone_size="4MiB",
    shards=1,
    mounts=1,
    drive_model="hdd",
    scale=256,
)

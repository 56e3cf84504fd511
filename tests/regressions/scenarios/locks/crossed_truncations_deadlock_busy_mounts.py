# Bug: K680
"""Two busy mounts each truncate a file in which the other has buffered writes. Neither mount can
change anything on that shard again, although the cluster is healthy and idle. No fault is injected.

The commits must take longer than 4,096 metadata changes, so the drives are those of a scale model.
With --control, the mounts make no other metadata changes meanwhile.
"""

import os
import threading
import time

from harness.calls import Call, start_thread
from harness.cluster import log
from harness.files import MIB, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT = 48
HANG_TIMEOUT = int(os.environ.get("HANG_TIMEOUT", 90))


def check_truncations(cluster):
    mounts, is_stopped, change_counts = cluster.mounts, threading.Event(), [0, 0]

    def change_modes(index, path):
        while not is_stopped.is_set():
            os.chmod(path, 0o600 + change_counts[index] % 2 * 0o40)
            change_counts[index] += 1

    paths = [
        [f"{mount}/other-{index}-{thread}" for thread in range(THREAD_COUNT)]
        for index, mount in enumerate(mounts)
    ]
    for path in paths[0] + paths[1]:
        write_file(path, b"")
    descriptors = [
        os.open(f"{mount}/output-{index}", os.O_CREAT | os.O_WRONLY)
        for index, mount in enumerate(mounts)
    ]
    data = os.urandom(24 * MIB)
    for future in [start_thread(write_all, descriptor, data) for descriptor in descriptors]:
        future.result(120)
    log("both mounts have buffered writes")
    truncations = [
        Call(os.truncate, f"{mount}/output-{1 - index}", 0) for index, mount in enumerate(mounts)
    ]
    for index in () if IS_CONTROL else (0, 1):
        for path in paths[index]:
            start_thread(change_modes, index, path)
    deadline = time.monotonic() + 30
    outcomes = [call.wait_for_outcome(deadline - time.monotonic()) for call in truncations]
    is_stopped.set()
    log(f"truncate={outcomes} chmod_counts={change_counts}; the load has stopped")
    calls = {f"truncate on mount {index}": call for index, call in enumerate(truncations)}
    for index, mount in enumerate(mounts):
        calls[f"fsync on mount {index}"] = Call(os.fsync, descriptors[index])
        calls[f"mkdir on mount {index}"] = Call(os.mkdir, f"{mount}/directory-{index}")
    deadline = time.monotonic() + HANG_TIMEOUT
    outcomes = {
        name: call.wait_for_outcome(deadline - time.monotonic()) for name, call in calls.items()
    }
    log(outcomes, f"chmod_counts={change_counts} status={cluster.format_status()}")
    if pending := [name for name, outcome in outcomes.items() if outcome == "pending"]:
        return f"after {HANG_TIMEOUT} s without load, these calls are pending: {pending}"
    return None


run_scenario(
    check_truncations,
    timeout=240 + HANG_TIMEOUT,
    nodes=5,
    drives_per_node=1,
    drive_size="256MiB",
    zone_size="4MiB",
    shards=1,
    drive_model="hdd",
    scale=128,
)

# Bug: K722
"""Beside a divergent replica, each write is committed or fails with ENOSPC.

Faulty memory changes a symbolic link on one follower, which `status` reports. The shard then keeps
the zones of deleted files for that replica, so their space must not count as available.
With --control, the follower's memory is intact.
"""

import os
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import MIB, write_file
from harness.memory_faults import TARGET, corrupt_memory
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, WRITE_TIMEOUT = 2 * MIB, 75


def check_writes(cluster):
    mount, status = cluster.mounts[0], cluster.get_status()
    file_count = int(0.6 * status["available_bytes"] / FILE_BYTES)
    os.symlink(TARGET, f"{mount}/link")
    names = cluster.dataset.write_tree("old", file_count, FILE_BYTES)
    shard = cluster.get_status()["shards"][0]
    divergent, restarted, *_ = (node for node in shard["voters"] if node != shard["leader"])
    if not IS_CONTROL:
        corrupt_memory(cluster.get_pid(f"node-{divergent}"))
    # A start makes the leader compare the states.
    cluster.kill_nodes([restarted])
    cluster.start_node(restarted)
    if not (IS_CONTROL or wait_until(lambda: "differs" in cluster.format_status(), 30)):
        raise RuntimeError("no replica differs")
    for name in names:
        os.unlink(f"{mount}/{name}")
    time.sleep(3)
    for index in range(file_count):
        call = Call(write_file, f"{mount}/new{index}", b"x" * FILE_BYTES)
        if (outcome := call.wait_for_outcome(WRITE_TIMEOUT)) != "ok":
            break
    available_bytes = cluster.get_status()["available_bytes"]
    log(f"file {index + 1} of {file_count}: {outcome}")
    if outcome not in ("ok", "ENOSPC"):
        return (
            f"a write and fsync is {outcome} after {WRITE_TIMEOUT} s, with "
            f"available_bytes={available_bytes} and the status {cluster.format_status()}"
        )


run_scenario(check_writes, shards=1, mounts=1, drives_per_node=1, drive_size="48MiB")

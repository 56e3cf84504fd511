# Bug: K660
"""Scattered writes into a range that `fallocate` has reserved are accepted however full the shard
is. Their extents fill the metadata drives until the shard stops: no file can be deleted, also after
a restart of the nodes, and reads can hang. No fault is injected.

With --control, the files are not preallocated, and `write` gives ENOSPC in time.
"""

import multiprocessing
import os
import time

from harness.calls import Call, get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

PROCESS_COUNT, THREAD_COUNT, FILE_BYTES, RECORD_BYTES = 4, 4, 8 * MIB, 8
DRIVE_MIB = int(os.environ.get("DRIVE_MIB", 16))


def write_records(path):
    """Write every second record once, in a scattered order."""
    descriptor, slot_count = os.open(path, os.O_WRONLY), FILE_BYTES // (2 * RECORD_BYTES)
    for index in range(slot_count):
        os.pwrite(descriptor, b"x" * RECORD_BYTES, index * 7919 % slot_count * 2 * RECORD_BYTES)


def run_writers(paths):
    futures = [start_thread(get_outcome, write_records, path) for path in paths]
    log("write outcomes:", [future.result() for future in futures])


def check_full_shard(cluster):
    mount = cluster.mounts[0]
    paths = [f"{mount}/table-{index}" for index in range(PROCESS_COUNT * THREAD_COUNT)]
    for name in ("kept", "deleted-0", "deleted-1"):
        write_file(f"{mount}/{name}", b"confirmed")
    for path in paths:
        with open(path, "wb") as file:
            if not IS_CONTROL:
                os.posix_fallocate(file.fileno(), 0, FILE_BYTES)
    processes = [
        multiprocessing.Process(target=run_writers, args=(paths[index::PROCESS_COUNT],))
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    deadline = time.monotonic() + 8 * DRIVE_MIB
    while time.monotonic() < deadline and any(process.is_alive() for process in processes):
        time.sleep(5)
        status = cluster.get_status()
        log(status["health"], [shard.get("memory_bytes") for shard in status.get("shards") or []])
        if status["health"] == "unavailable":
            break
    for process in processes:
        process.kill()

    def try_calls(index):
        time.sleep(20)
        calls = {
            "read": Call(read_file, f"{cluster.mounts[1]}/kept"),
            "unlink": Call(os.unlink, f"{cluster.mounts[1]}/deleted-{index}"),
        }
        deadline = time.monotonic() + 30
        outcomes = {
            name: call.wait_for_outcome(deadline - time.monotonic()) for name, call in calls.items()
        }
        log(outcomes, cluster.format_status()[:400])
        return outcomes

    before = try_calls(0)
    log("restarting all nodes")
    cluster.stop_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    after = try_calls(1)
    if {*before.values(), *after.values()} != {"ok"}:
        cluster.log_admin("status")
        return f"after the writers have ended: {before}; after a restart of the nodes: {after}"
    return None


run_scenario(
    check_full_shard,
    timeout=200 + 8 * DRIVE_MIB,
    nodes=5,
    shards=1,
    drives_per_node=1,
    metadata_drive_size=f"{DRIVE_MIB}MiB",
)

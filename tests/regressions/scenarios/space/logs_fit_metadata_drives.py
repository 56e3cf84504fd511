# Bug: K77
"""The Raft logs of 32 replicas fill each metadata drive before any reaches its snapshot threshold.

The load overwrites one extended attribute on each shard, so the state stays below 1 MB.
With --control, the same number of changes goes to a cluster of 4 shards.
"""

import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT = 4 if IS_CONTROL else 32
DRIVE_MIB = 64
VALUE_BYTES = min(60000, DRIVE_MIB * 125)
CHANGE_COUNT = (DRIVE_MIB << 20) * 5 // 4 // VALUE_BYTES
THREAD_COUNT = 4


def check_log_compaction(cluster):
    first, second = cluster.mounts
    names = call_with_timeout(create_shard_directories, first, SHARD_COUNT)

    def create_files():
        for name in names.values():
            for file_name in ("kept", "removed_0", "removed_1"):
                write_file(f"{first}/{name}/{file_name}", b"")

    call_with_timeout(create_files)
    deadline = time.monotonic() + 120

    def overwrite_attributes(thread_index):
        for index in range(thread_index, CHANGE_COUNT, THREAD_COUNT):
            os.setxattr(
                f"{first}/{names[index % SHARD_COUNT]}/kept", "user.state", os.urandom(VALUE_BYTES)
            )
            if time.monotonic() > deadline:
                return

    calls = [Call(overwrite_attributes, index) for index in range(THREAD_COUNT)]
    log("load:", [call.wait_for_outcome(deadline + 10 - time.monotonic()) for call in calls])

    def count_failures(round_index):
        time.sleep(15)
        calls = [
            ("unlink", Call(os.unlink, f"{first}/{name}/removed_{round_index}"))
            for name in names.values()
        ]
        calls += [("read", Call(read_file, f"{second}/{name}/kept")) for name in names.values()]
        deadline, counts = time.monotonic() + 25, {}
        for operation, call in calls:
            if (outcome := call.wait_for_outcome(deadline - time.monotonic())) != "ok":
                counts[f"{operation}:{outcome}"] = counts.get(f"{operation}:{outcome}", 0) + 1
        state_bytes = sum(
            shard["memory_bytes"] for shard in cluster.get_status().get("shards") or []
        )
        log(f"failures={counts} state_bytes={state_bytes} status={cluster.format_status()[:200]}")
        return counts

    if not (counts := count_failures(0)):
        return None
    log("restarting all nodes")
    cluster.kill_nodes(range(5))
    cluster.start_nodes(range(5))
    return (
        f"an almost empty filesystem stays unusable after the load: {counts}; after a restart:"
        f" {count_failures(1)}"
    )


run_scenario(
    check_log_compaction,
    drives_per_node=1,
    nodes=5,
    shards=SHARD_COUNT,
    metadata_drive_size=f"{DRIVE_MIB}MiB",
)

# Bug: K77
"""After several shards have filled equal metadata drives, no file can be deleted.

With --control, one shard fills them.
"""

import collections
import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT = 1 if IS_CONTROL else 10
DRIVE_MIB = 64
THREAD_COUNT = max(10, SHARD_COUNT)


def check_deletion(cluster):
    mount = cluster.mounts[0]
    names = call_with_timeout(create_shard_directories, mount, SHARD_COUNT)
    deadline = time.monotonic() + 150

    def get_path(thread_index, index):
        return f"{mount}/{names[thread_index % SHARD_COUNT]}/link_{thread_index}_{index}"

    def create_links(thread_index):
        for index in range(DRIVE_MIB * 256):
            os.symlink(os.urandom(2000).hex(), get_path(thread_index, index))
            if time.monotonic() > deadline:
                return

    calls = [Call(create_links, index) for index in range(THREAD_COUNT)]
    outcomes = {call.wait_for_outcome(deadline + 10 - time.monotonic()) for call in calls}
    if "ENOSPC" not in outcomes:
        raise RuntimeError(f"the drives did not become full: {outcomes}")

    def count_outcomes(index):
        time.sleep(25)
        calls, deadline = (
            [Call(os.unlink, get_path(shard, index)) for shard in range(SHARD_COUNT)],
            time.monotonic() + 25,
        )
        counts = dict(
            collections.Counter(
                call.wait_for_outcome(deadline - time.monotonic()) for call in calls
            )
        )
        state_bytes = sum(
            shard["memory_bytes"] for shard in cluster.get_status().get("shards") or []
        )
        log(f"unlink={counts} state_bytes={state_bytes} status={cluster.format_status()[:200]}")
        return counts

    if set(counts := count_outcomes(0)) == {"ok"}:
        return None
    log("restarting all nodes")
    cluster.kill_nodes(range(5))
    cluster.start_nodes(range(5))
    return f"unlink on full metadata drives: {counts}; after a restart: {count_outcomes(1)}"


run_scenario(
    check_deletion,
    drives_per_node=1,
    nodes=5,
    shards=SHARD_COUNT,
    mounts=1,
    metadata_drive_size=f"{DRIVE_MIB}MiB",
)

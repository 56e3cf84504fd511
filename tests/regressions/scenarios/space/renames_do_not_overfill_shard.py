# Bug: K77
"""Renames to longer names enlarge a full shard until its metadata drives accept no command.

With --control, the new names have the length of the old ones.
"""

import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT, FILE_COUNT = 8, 2000
NEW_PREFIX = "b" * (1 if IS_CONTROL else 240)


def check_deletion(cluster):
    mount, deadline = cluster.mounts[0], time.monotonic() + 200

    def create_files(directory):
        os.mkdir(directory)
        for index in range(FILE_COUNT):
            os.mknod(f"{directory}/a{index}")

    def fill_drives(directory):
        for index in range(FILE_COUNT):
            os.symlink(os.urandom(2000).hex(), f"{directory}/link_{index}")

    def rename_files(directory):
        for index in range(FILE_COUNT):
            os.rename(f"{directory}/a{index}", f"{directory}/{NEW_PREFIX}{index}")

    def run_threads(function):
        calls = [Call(function, f"{mount}/directory_{index}") for index in range(THREAD_COUNT)]
        outcomes = {call.wait_for_outcome(deadline - time.monotonic()) for call in calls}
        time.sleep(1)
        log(
            f"{function.__name__}: {outcomes};"
            f" memory_bytes={cluster.get_status()['shards'][0]['memory_bytes']}"
        )
        return outcomes

    call_with_timeout(os.mknod, f"{mount}/removed")
    if run_threads(create_files) != {"ok"} or run_threads(fill_drives) != {"ENOSPC"}:
        raise RuntimeError("the drives were not filled as expected")
    # The renames may be refused.
    run_threads(rename_files)
    time.sleep(20)
    if (outcome := Call(os.unlink, f"{mount}/removed").wait_for_outcome(20)) == "ok":
        return None
    cluster.kill_nodes(range(5))
    cluster.start_nodes(range(5))
    time.sleep(20)
    log(cluster.format_status()[:200])
    return (
        f"unlink after the renames: {outcome}; after a restart:"
        f" {Call(os.unlink, f'{mount}/removed').wait_for_outcome(20)}"
    )


run_scenario(
    check_deletion, drives_per_node=1, nodes=5, shards=1, mounts=1, metadata_drive_size="16MiB"
)

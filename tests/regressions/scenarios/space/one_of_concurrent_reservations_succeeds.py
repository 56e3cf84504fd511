# Bug: K851
"""Of two concurrent `fallocate` calls that exclude each other, exactly one succeeds.

Two files on different shards of an empty cluster each reserve 60% of the available bytes.
--control makes the calls in succession.
"""

import os
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, ROUND_COUNT, FRACTION, TIMEOUT_SECONDS = 4, 5, 0.6, 70


def get_available_bytes(mount: str) -> int:
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def check_cluster(cluster) -> str | None:
    mount = cluster.mounts[0]
    names = create_shard_directories(mount, SHARD_COUNT)
    available_bytes = get_available_bytes(mount)
    length_bytes = int(FRACTION * available_bytes)
    paths = [f"{root}/{names[shard]}/file" for shard, root in enumerate(cluster.mounts)]
    for _ in range(ROUND_COUNT):
        descriptors, calls = [os.open(path, os.O_CREAT | os.O_RDWR) for path in paths], []
        for descriptor in descriptors:
            calls.append(Call(os.posix_fallocate, descriptor, 0, length_bytes))
            calls[-1].wait_for_outcome(TIMEOUT_SECONDS if IS_CONTROL else 0)
        log(outcomes := [call.wait_for_outcome(TIMEOUT_SECONDS) for call in calls])
        if sorted(outcomes) != ["ENOSPC", "ok"]:
            remaining_bytes = get_available_bytes(mount)
            return f"calls for {length_bytes} bytes gave {outcomes}; {remaining_bytes} remain"
        for descriptor, path in zip(descriptors, paths, strict=True):
            os.close(descriptor)
            os.unlink(path)
        wait_until(lambda: get_available_bytes(mount) > 0.98 * available_bytes, 30)
        time.sleep(1)
    return None


run_scenario(check_cluster, shards=SHARD_COUNT)

# Bug: K116
"""The link between one mount and its shard's leader flaps while checkpoints are replaced. All files
are then deleted, the trash is purged, and the cluster is filled to 80%. The control has no
partition.
"""

import os
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    data, stop_event = os.urandom(MIB), threading.Event()

    def write_checkpoints(path):
        while not stop_event.wait(0.03):
            write_file(f"{path}.tmp", data[: 200 * KIB])
            os.rename(f"{path}.tmp", path)
        os.unlink(path)

    writers = [
        start_thread(get_outcome, write_checkpoints, f"{cluster.mounts[0]}/rank{rank}")
        for rank in range(8)
    ]
    for _ in range(60):
        if not IS_CONTROL:
            cluster.network.block_connections(
                [("mount-0", cluster.get_status()["shards"][0]["leader"])]
            )
        time.sleep(1.2)
        if not IS_CONTROL:
            cluster.network.remove_partitions()
        time.sleep(1.5)
    stop_event.set()
    log([writer.result() for writer in writers])
    time.sleep(3)
    cluster.run_admin("trash purge")
    time.sleep(35)
    log(cluster.run_admin("space")[1])
    status = cluster.get_status()
    log({key: status[key] for key in ("health", "live_bytes", "empty_zone_count")})
    for index in range(int(0.8 * status["capacity_bytes"] / MIB)):
        if (outcome := get_outcome(write_file, f"{cluster.mounts[1]}/file{index}", data)) != "ok":
            return (
                f"{outcome} at {index * MIB / status['capacity_bytes']:.0%} of the capacity, with"
                " no fault in effect"
            )


run_scenario(check_cluster, drive_size="40MiB", shards=1, has_network_faults=True)

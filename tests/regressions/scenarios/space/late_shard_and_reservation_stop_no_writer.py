# Possible violation: a write to shard 0 is pending after
# Bug: K853
"""A shard that does not start stops no writer of another shard, also beside a reservation.

A cluster at 40% has garbage, and one file reserves 20%. All nodes restart except three voters of
one shard. --control reserves nothing.
"""

import os
import time

from harness.calls import Call
from harness.commands import check_command
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, select_shard_quorum

WRITE_TIMEOUT = 60


def check_other_shard(cluster):
    mount, capacity_bytes = cluster.mounts[0], cluster.get_status()["capacity_bytes"]
    directory = create_shard_directories(mount, 4)[0]
    down_nodes, _ = select_shard_quorum(cluster)
    sizes = {f"{directory}/{index}": MIB for index in range(int(0.8 * capacity_bytes / MIB))}
    for name in list(cluster.dataset.write_files(sizes))[::2]:
        os.unlink(f"{mount}/{name}")
    time.sleep(4)
    if not IS_CONTROL:
        check_command("fallocate", "-l", capacity_bytes // 5, f"{mount}/{directory}/reserved")
    time.sleep(3)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes([node for node in cluster.nodes if node not in down_nodes])
    time.sleep(20)
    call = Call(write_file, f"{mount}/{directory}/new", b"x" * 20 * MIB)
    if (outcome := call.wait_for_outcome(WRITE_TIMEOUT)) != "ok":
        return f"a write to shard 0 is {outcome} after {WRITE_TIMEOUT} s"


run_scenario(
    check_other_shard,
    nodes=16,
    shards=4,
    mounts=1,
    drives_per_node=1,
    drive_size="48MiB",
    drive_model="none",
)

# Bug: K684
"""After a power cut, one hung metadata drive keeps a shard without a leader.

The followers lose power first, so only the leader logs a last change, which is never committed.
All nodes start again, but the former leader's metadata drive hangs after the start. Its node still
answers polls, so the four intact voters refuse every candidate that lacks the uncommitted entry.

With --broken-links, no drive hangs, but that node cannot reach two of the other voters.
With --control, no change is in progress at the power cut, and the fault is the same.
"""

import os
import sys
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT = 45


def check_restart(cluster):
    write_file(f"{cluster.mounts[0]}/old", b"data")
    shard = cluster.get_status()["shards"][0]
    leader = shard["leader"]
    followers = [node for node in shard["voters"] if node != leader]
    other_nodes = [node for node in cluster.nodes if node not in shard["voters"]]

    def create_directories():
        for index in range(1_000_000):
            os.mkdir(f"{cluster.mounts[0]}/directory{index}")

    if not IS_CONTROL:
        Call(create_directories)
    time.sleep(0.5 + 2 * IS_CONTROL)
    cluster.cut_power(followers)
    cluster.cut_power([leader, *other_nodes])

    cluster.start_nodes([leader, *other_nodes])
    if "--broken-links" in sys.argv:
        links = [(leader, node) for node in followers[:2]]
        links += [(second, first) for first, second in links]
        cluster.network.block_connections([(f"node-{first}", second) for first, second in links])
    else:
        command = f"drive-fault --node {leader} --drive metadata stall:600000"
        assert wait_until(lambda: cluster.run_admin(command)[0] == 0, 30)
    cluster.start_nodes(followers)
    call = Call(write_file, f"{cluster.mounts[1]}/new", b"data")
    outcome = call.wait_for_outcome(TIMEOUT)
    log(cluster.format_status()[:200])
    if outcome != "ok":
        cluster.kill_nodes([leader])
        log(f"after node {leader} was stopped, the creation is", call.wait_for_outcome(30))
        return f"with four intact voters of five, a creation is {outcome} after {TIMEOUT} s"


run_scenario(
    check_restart,
    drives_per_node=1,
    drive_size="32MiB",
    metadata_drive_size="32MiB",
    shards=1,
    has_network_faults=True,
)

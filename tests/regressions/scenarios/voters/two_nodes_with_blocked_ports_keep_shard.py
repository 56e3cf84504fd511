# Bug: K681
"""Two nodes accept connections only from each other, as behind a rack's firewall rule.

One of them leads a shard. Its neighbor answers the callback, so it never hands over. The shard
serves no mount, and it expires the healthy mounts after 30 s, which drops their locked writes.

With --control, the two nodes cannot reach each other either, which is a strictly larger fault.
"""

import fcntl
import multiprocessing
import os
import time

from harness.calls import Call, call_with_timeout, get_outcome
from harness.cluster import log
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

FAULT_SECONDS = 50


def hold_locked_file(mount, connection):
    """Runs in a child process, so that no subprocess of the parent inherits the descriptor."""
    descriptor = os.open(f"{mount}/locked", os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"old")
    os.fsync(descriptor)
    connection.send("ready")
    connection.recv()
    write_outcome = get_outcome(os.pwrite, descriptor, b"new", 0)
    connection.send({"write": write_outcome, "fsync": get_outcome(os.fsync, descriptor)})
    os._exit(0)


def check_failover(cluster):
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=hold_locked_file, args=(cluster.mounts[0], child_connection), daemon=True
    ).start()
    call_with_timeout(connection.recv)
    shard = cluster.get_status()["shards"][0]
    pair = [shard["leader"], next(node for node in shard["voters"] if node != shard["leader"])]
    sources = [f"node-{node}" for node in cluster.nodes if node not in pair]
    routes = [(name, node) for name in [*sources, "mount-0", "mount-1", "admin"] for node in pair]
    if IS_CONTROL:
        routes += [(f"node-{pair[0]}", pair[1]), (f"node-{pair[1]}", pair[0])]
    log(f"blocking the ports of the nodes {pair}")
    cluster.network.block_connections(routes)
    connection.send("write")
    call = Call(os.mkdir, f"{cluster.mounts[1]}/directory")
    time.sleep(FAULT_SECONDS)
    outcomes, health = {"mkdir": call.wait_for_outcome(0)}, cluster.format_status()
    log(outcomes, health, "leader:", cluster.get_status()["shards"][0]["leader"])
    cluster.network.remove_partitions()
    outcomes["mkdir after the fault"] = call.wait_for_outcome(60)
    outcomes |= call_with_timeout(connection.recv)
    contents = call_with_timeout(read_file, f"{cluster.mounts[1]}/locked")
    log(outcomes, contents)
    if failures := {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}:
        return (
            f"the ports of the nodes {pair} were blocked for {FAULT_SECONDS} s: {failures}; "
            f"the locked file has {contents!r}; status meanwhile: {health}"
        )


run_scenario(
    check_failover,
    drives_per_node=1,
    drive_size="32MiB",
    metadata_drive_size="16MiB",
    shards=1,
    has_network_faults=True,
)

# Bug: K95
"""A shard leader whose port is blocked for incoming traffic keeps leading, and expires all
sessions.

With --control, its outgoing connections are blocked too.
"""

import fcntl
import multiprocessing
import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT, TIMEOUT = 12, 45


def hold_files(mount, connection):
    """Runs in a child process, because a subprocess of the parent would block when it closes the
    descriptors.
    """
    descriptors = {
        name: os.open(f"{mount}/{name}", os.O_RDWR | os.O_CREAT) for name in ("locked", "unlinked")
    }
    fcntl.flock(descriptors["locked"], fcntl.LOCK_EX)

    def write_and_sync(descriptor):
        os.pwrite(descriptor, b"data", 0)
        os.fsync(descriptor)

    write_and_sync(descriptors["unlinked"])
    os.unlink(f"{mount}/unlinked")
    connection.send("ready")
    if connection.poll(200):
        connection.send(
            {
                f"write to the {name} file": Call(write_and_sync, descriptor).wait_for_outcome(20)
                for name, descriptor in descriptors.items()
            }
        )
    os._exit(0)


def check_failover(cluster):
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=hold_files, args=(cluster.mounts[0], child_connection), daemon=True
    ).start()
    call_with_timeout(connection.recv)
    leader = cluster.get_status()["shards"][0]["leader"]
    others = [node for node in range(NODE_COUNT) if node != leader]
    routes = [
        (name, leader)
        for name in [f"node-{node}" for node in others] + ["mount-0", "mount-1", "admin"]
    ]
    if IS_CONTROL:
        routes += [(f"node-{leader}", node) for node in others]
    log(f"blocking the port of node {leader}")
    cluster.network.block_connections(routes)
    call = Call(os.mkdir, f"{cluster.mounts[1]}/directory")
    time.sleep(TIMEOUT)
    outcomes, health = {"mkdir": call.wait_for_outcome(0)}, cluster.format_status()
    log(outcomes, health)
    cluster.network.remove_partitions()
    call.wait_for_outcome(30)
    connection.send("continue")
    outcomes |= call_with_timeout(connection.recv)
    if failures := {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}:
        return (
            f"one node's port was blocked for {TIMEOUT} s: {failures}; status meanwhile: {health}"
        )


run_scenario(check_failover, drives_per_node=1, nodes=NODE_COUNT, shards=1, has_network_faults=True)

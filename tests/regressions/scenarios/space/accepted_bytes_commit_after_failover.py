# Bug: K721
"""Bytes that `write` has accepted are committed, also after a change of the shard's leader.

One mount buffers writes under its credit, and is cut off for less than 30 s. Meanwhile the shard's
leader restarts, and another mount writes until ENOSPC. The first mount's `fsync` must then return.
With --control, the leader does not restart.
"""

import itertools
import multiprocessing
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, FILE_BYTES = 400, 200 * KIB
PARTITION_SECONDS, SYNC_TIMEOUT = 22, 45


def buffer_and_sync(directory, connection):
    """Runs in a child process, so that no subprocess of the parent inherits the descriptor."""
    paths = [f"{directory}/buffered{index}" for index in range(FILE_COUNT)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
    connection.send("ready")
    connection.recv()
    connection.send(sum(os.write(descriptor, b"a" * FILE_BYTES) for descriptor in descriptors))
    connection.send(get_outcome(lambda: list(map(os.fsync, descriptors))))
    os._exit(0)


def write_until_error(directory):
    for index in itertools.count():
        if (outcome := get_outcome(write_file, f"{directory}/{index}", b"b" * 2 * MIB)) != "ok":
            log(f"the second mount got {outcome} after {2 * index} MiB")
            return


def check_commit(cluster):
    status = cluster.get_status()
    log("available MiB:", status["available_bytes"] // MIB)
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=buffer_and_sync, args=(cluster.mounts[0], child_connection), daemon=True
    ).start()
    connection.recv()
    # Only the data is delayed at first, so that the mount still gets its credit.
    group_id = cluster.get_group_id("mount-0")
    cluster.network.drop_packets([f"meta skgid {group_id} meta length > 20000"])
    connection.send("write")
    if not connection.poll(5):
        raise RuntimeError("the first mount did not accept its writes")
    accepted_bytes = connection.recv()
    cluster.network.isolate_mount("mount-0")
    deadline = time.monotonic() + PARTITION_SECONDS
    if not IS_CONTROL:
        cluster.kill_nodes(leaders := [status["shards"][0]["leader"]])
        cluster.start_nodes(leaders)
    filler = start_thread(write_until_error, cluster.mounts[1])
    while not filler.done() and time.monotonic() < deadline:
        time.sleep(0.1)
    cluster.network.remove_partitions()
    outcome = connection.recv() if connection.poll(SYNC_TIMEOUT) else "pending"
    log(f"fsync: {outcome}", cluster.format_status())
    if outcome != "ok":
        return f"the fsync of {accepted_bytes} accepted bytes is {outcome} after {SYNC_TIMEOUT} s"


run_scenario(check_commit, shards=1, drives_per_node=1, drive_size="48MiB", has_network_faults=True)

# Bug: K723
"""Space that one shard uses is not granted again while that shard is starting.

A file on shard 1 has reserved 60% of the space. After a power cut one of that shard's voters stays
down, so the shard starts 3 s after the others. A `fallocate` of another 60% on shard 0 must
keep failing with ENOSPC, and writes into the first range must succeed.
With --control, there is no power cut, and only that voter is killed.
"""

import multiprocessing
import os
import time

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

ATTEMPT_SECONDS, WRITE_TIMEOUT = 15, 60


def allocate_file(path, size_bytes):
    with open(path, "ab") as file:
        os.posix_fallocate(file.fileno(), 0, size_bytes)


def repeat_allocation(path, size_bytes, connection):
    """Runs in a child process, so that no subprocess of the parent inherits the descriptor."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    connection.send(get_outcome(os.posix_fallocate, descriptor, 0, size_bytes))
    while get_outcome(os.posix_fallocate, descriptor, 0, size_bytes) != "ok":
        time.sleep(0.02)
    connection.send("ok")
    os._exit(0)


def check_reservation(cluster):
    directories = create_shard_directories(cluster.mounts[0], 2)
    first_path, second_path = (f"{cluster.mounts[0]}/{directories[shard]}/file" for shard in (1, 0))
    status = cluster.get_status()
    size_bytes = int(0.6 * status["available_bytes"])
    allocate_file(first_path, size_bytes)
    time.sleep(2)
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=repeat_allocation, args=(second_path, size_bytes, child_connection), daemon=True
    ).start()
    assert connection.recv() == "ENOSPC"

    other_voters = status["cluster_map"]["voters"] + status["shards"][0]["voters"]
    down_node = next(node for node in status["shards"][1]["voters"] if node not in other_voters)
    if IS_CONTROL:
        cluster.kill_nodes([down_node])
    else:
        cluster.cut_power(cluster.nodes)
        cluster.start_nodes([node for node in cluster.nodes if node != down_node])
    if not connection.poll(ATTEMPT_SECONDS):
        return None
    cluster.start_node(down_node)
    outcomes = [
        Call(write_file, path, b"x" * size_bytes, 0).wait_for_outcome(WRITE_TIMEOUT)
        for path in (second_path, first_path)
    ]
    log(cluster.format_status())
    return (
        f"two files have each reserved {size_bytes} of {status['available_bytes']} bytes; "
        f"writing the later and then the earlier one gave {outcomes}"
    )


run_scenario(check_reservation, shards=2, mounts=1, drives_per_node=1, drive_size="48MiB")

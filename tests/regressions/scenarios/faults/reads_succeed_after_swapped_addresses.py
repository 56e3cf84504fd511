# Bug: K303
"""Three nodes restart within 3 s, each with the address of another. Reads reach nodes that lack
their drives, and fail with EIO at once instead of retrying for 15 s.

With --control, the nodes restart with unused addresses.
"""

import itertools
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, READ_BYTES, ROUND_COUNT = 8 * MIB, MIB // 8, 12
READ_TIMEOUT_SECONDS, FIRST_UNUSED_PORT = 15, 10_000


def list_read_errors(descriptor, offset, duration):
    """Return the outcome and duration of each read that fails before READ_TIMEOUT_SECONDS."""
    deadline, errors = time.monotonic() + duration, []
    while (start_time := time.monotonic()) < deadline:
        offset = (offset + 5 * READ_BYTES) % SIZE_BYTES
        if (outcome := get_outcome(os.pread, descriptor, READ_BYTES, offset)) != "ok":
            errors.append((outcome, round(time.monotonic() - start_time, 1)))
        time.sleep(0.03)
    return [error for error in errors if error[1] < READ_TIMEOUT_SECONDS]


def choose_nodes(cluster):
    """Return three distinct nodes without which each group keeps its majority.

    The groups begin on disjoint nodes, and come to share some when a slow restart moves a voter.
    """
    status = cluster.get_status()
    map_voters, shard_voters = status["cluster_map"]["voters"], status["shards"][0]["voters"]
    log(f"map_voters={map_voters} shard_voters={shard_voters}")
    return next(
        list(nodes)
        for nodes in itertools.product(
            map_voters[::-1] + cluster.nodes, shard_voters[-2::-1], shard_voters[::-1]
        )
        if len(set(nodes)) == 3
        and all(len(set(nodes) & set(voters)) <= 2 for voters in (map_voters, shard_voters))
    )


def check_cluster(cluster):
    write_file(path := f"{cluster.mounts[0]}/file", generate_bytes(0, SIZE_BYTES))
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    for index in range(ROUND_COUNT):
        nodes = choose_nodes(cluster)
        addresses = [cluster.get_address(node) for node in nodes[1:] + nodes[:1]]
        cluster.stop_nodes(nodes)
        futures = []
        for offset in range(0, 16 * READ_BYTES, READ_BYTES):
            futures.append(start_thread(list_read_errors, descriptor, offset, 5))
            time.sleep(0.14)
        for node, address in zip(nodes, addresses, strict=True):
            if IS_CONTROL:
                address = f"{address.split(':')[0]}:{FIRST_UNUSED_PORT + 100 * index + node}"
            cluster.edit_config(node, r"^address = .*", f'address = "{address}"')
        cluster.start_nodes(nodes)
        if errors := [error for future in futures for error in future.result(90)]:
            log(cluster.read_log("mount-0")[-300:])
            return f"reads failed in round {index}: {errors}"
        cluster.wait_until_healthy()
    return None


run_scenario(check_cluster, nodes=10, mounts=1, shards=1)

# Bug: K78
"""One broken link between a shard's leader and the map leader stops writes on a half-empty cluster.

With --control, the link between the map leader and a node that leads no group is cut instead.
"""

import errno
import multiprocessing
import os
import time

from harness.calls import call_with_timeout, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, FILE_COUNT, FILE_BYTES, REPLACEMENT_COUNT = 2, 8, 20 << 20, 100
STALL_TIMEOUT = 75


def replace_files(directory, shard, progress_times, counts, error_numbers):
    data = os.urandom(FILE_BYTES)
    try:
        for index in range(REPLACEMENT_COUNT):
            write_file(f"{directory}/checkpoint.tmp", data)
            os.rename(f"{directory}/checkpoint.tmp", f"{directory}/checkpoint_{index % FILE_COUNT}")
            progress_times[shard], counts[shard] = time.monotonic(), index + 1
            time.sleep(0.3)
    except OSError as error:
        error_numbers[shard] = error.errno
    os._exit(0)


def check_writes(cluster):
    names = call_with_timeout(create_shard_directories, cluster.mounts[0], SHARD_COUNT)
    status = cluster.get_status()
    leaders, map_leader = (
        [shard["leader"] for shard in status["shards"]],
        status["cluster_map"]["leader"],
    )
    node = next(
        node
        for node in (range(11, 0, -1) if IS_CONTROL else leaders)
        if node != map_leader and (node in leaders) != IS_CONTROL
    )
    log(f"cutting the link between nodes {node} and {map_leader}")
    cluster.network.cut_link(node, map_leader)
    context = multiprocessing.get_context("fork")
    progress_times = context.RawArray("d", [time.monotonic()] * SHARD_COUNT)
    counts, error_numbers = context.RawArray("i", SHARD_COUNT), context.RawArray("i", SHARD_COUNT)
    writers = [
        context.Process(
            target=replace_files,
            args=(
                f"{cluster.mounts[shard]}/{names[shard]}",
                shard,
                progress_times,
                counts,
                error_numbers,
            ),
            daemon=True,
        )
        for shard in range(SHARD_COUNT)
    ]
    for writer in writers:
        writer.start()

    def list_stall_durations():
        return [
            round(time.monotonic() - progress_times[shard]) if writer.is_alive() else 0
            for shard, writer in enumerate(writers)
        ]

    assert wait_until(
        lambda: (
            max(list_stall_durations()) > STALL_TIMEOUT
            or not any(writer.is_alive() for writer in writers)
        ),
        260,
    ), "timeout while waiting for the writers"
    stall_durations, errors = (
        list_stall_durations(),
        [errno.errorcode[number] for number in error_numbers if number],
    )
    fill_ratio = SHARD_COUNT * FILE_COUNT * FILE_BYTES / status["capacity_bytes"]
    log(
        f"replacement counts={counts[:]} stall durations={stall_durations} errors={errors}"
        f" status={cluster.format_status()}"
    )
    cluster.network.remove_partitions()
    if errors or max(stall_durations) > STALL_TIMEOUT:
        time.sleep(10)
        log(f"10 s after the link has returned: replacement counts={counts[:]}")
        return (
            f"at {fill_ratio:.0%} full with one broken link, the shards' writers stalled for"
            f" {stall_durations} s; errors={errors}"
        )


run_scenario(check_writes, drives_per_node=1, shards=SHARD_COUNT, has_network_faults=True)

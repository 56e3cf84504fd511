# Bug: K750
"""Concurrent `fallocate` calls on four shards reserve only bytes that can then be written.

Each round writes one file, and then reserves ranges on all shards until ENOSPC. The first round
that exceeds the available bytes, or else the last, writes its ranges. There is no fault.
With --control, the shards take turns, a second apart.
"""

import itertools
import os
import time

from harness.calls import Call, get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, FILE_BYTES, WRITTEN_BYTES = 4, 16 * MIB, 26 * MIB
ROUND_COUNT, WRITE_TIMEOUT = 2 if IS_CONTROL else 25, 40


def allocate_file(path):
    with open(path, "ab") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_BYTES)


def allocate_until_refusal(directory, paths):
    for index in itertools.count():
        if get_outcome(allocate_file, f"{directory}/{index}") != "ok":
            return
        paths.append(f"{directory}/{index}")


def allocate_on_all_shards(mounts, names):
    paths, futures = [], []
    for index, name in enumerate(names):
        time.sleep(IS_CONTROL)
        futures.append(start_thread(allocate_until_refusal, f"{mounts[index % 2]}/{name}", paths))
        if IS_CONTROL:
            futures[-1].result(100)
    for future in futures:
        future.result(100)
    return paths


def check_reservations(cluster):
    names = create_shard_directories(cluster.mounts[0], SHARD_COUNT).values()
    time.sleep(2)
    available_bytes = cluster.get_status()["available_bytes"]
    written_path = f"{cluster.mounts[0]}/written"
    for round_index in range(ROUND_COUNT):
        write_file(written_path, b"x" * WRITTEN_BYTES)
        paths = allocate_on_all_shards(cluster.mounts, names)
        used_bytes = WRITTEN_BYTES + len(paths) * FILE_BYTES
        log(f"round {round_index}: {used_bytes // MIB} of {available_bytes // MIB} MiB")
        if used_bytes > available_bytes or round_index == ROUND_COUNT - 1:
            break
        for path in (*paths, written_path):
            os.unlink(path)
        time.sleep(1)
    for index, path in enumerate(paths):
        outcome = Call(write_file, path, b"x" * FILE_BYTES, 0).wait_for_outcome(WRITE_TIMEOUT)
        if outcome != "ok":
            log(cluster.format_status())
            return (
                f"used_bytes={used_bytes}, available_bytes={available_bytes}: the write of "
                f"reserved file {index + 1} of {len(paths)} is {outcome} after {WRITE_TIMEOUT} s"
            )
    return None


run_scenario(
    check_reservations,
    shards=SHARD_COUNT,
    drives_per_node=1,
    drive_size="48MiB",
    drive_model="none",
)

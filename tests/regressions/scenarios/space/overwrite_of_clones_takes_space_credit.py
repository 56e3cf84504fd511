# Bug: K665
"""Overwrites of clones end with ENOSPC from `write`, and accepted bytes commit.

The cluster is 85% full. Sixteen processes on eight mounts overwrite clones of its files until
`write` fails, and then call `fsync`. `--control` writes the same bytes to new files.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.commands import BINARY, check_command
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

MOUNT_COUNT, WRITER_COUNT, STALL_TIMEOUT = 8, 16, 75


def get_available_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def check_overwrites(cluster):
    mount, block = cluster.mounts[0], generate_bytes(1, MIB)
    block_count = int(get_available_bytes(mount) * 0.85) // WRITER_COUNT // MIB

    def get_path(directory, index):
        return f"{cluster.mounts[index % MOUNT_COUNT]}/{directory}/{index}"

    os.mkdir(f"{mount}/source")
    paths = [get_path("source", index) for index in range(WRITER_COUNT)]
    list(ThreadPoolExecutor(8).map(lambda path: write_file(path, block * block_count), paths))
    if IS_CONTROL:
        os.mkdir(f"{mount}/output")
    else:
        check_command(BINARY, "tree", "clone", f"{mount}/source", f"{mount}/output")
    time.sleep(3)
    available_mib = get_available_bytes(mount) // MIB
    accepted_mib, current_calls = [0] * WRITER_COUNT, ["write"] * WRITER_COUNT

    def write_until_refused(index):
        descriptor = os.open(get_path("output", index), os.O_CREAT | os.O_WRONLY)
        while (
            accepted_mib[index] < block_count and get_outcome(os.write, descriptor, block) == "ok"
        ):
            accepted_mib[index] += 1
        current_calls[index] = "fsync"
        os.fsync(descriptor)

    calls = [Call(write_until_refused, index) for index in range(WRITER_COUNT)]
    previous_state, progress_time = None, time.monotonic()
    while time.monotonic() - progress_time < STALL_TIMEOUT:
        time.sleep(1)
        outcomes = [call.wait_for_outcome(0) for call in calls]
        if "pending" not in outcomes:
            break
        if (state := (outcomes, sum(accepted_mib))) != previous_state:
            previous_state, progress_time = state, time.monotonic()
    log(f"available_mib={available_mib} accepted_mib={sum(accepted_mib)}")
    failures = [
        f"{current_calls[index]}: {outcome}"
        for index, outcome in enumerate(outcomes)
        if outcome != "ok"
    ]
    if failures:
        cluster.log_admin("status")
        return (
            f"{sum(accepted_mib)} MiB were accepted with {available_mib} MiB available; "
            f"after {STALL_TIMEOUT} s without progress the calls are {failures}"
        )


# At this scale the writers are faster than the drives, also on a loaded host.
run_scenario(
    check_overwrites, shards=1, mounts=MOUNT_COUNT, drive_size="64MiB", drive_model="hdd", scale=48
)

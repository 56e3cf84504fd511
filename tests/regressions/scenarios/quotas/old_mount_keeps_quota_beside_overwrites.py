# Bug: K665
"""A quota holds during a rolling upgrade, while the nodes are new and a mount is still old.

A user at the byte limit overwrites four files in place, and two other processes retry writes of
new bytes. SHINGLEFS_PREVIOUS is a binary of 7321e86e; without it, all processes are new.
With --control, the mount is upgraded first.
"""

import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.commands import BINARY
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

USER, LIMIT_BYTES, DURATION_SECONDS = 1500, 5 * MIB, 10


def overwrite_file(path, deadline):
    descriptor = os.open(path, os.O_WRONLY)
    while time.monotonic() < deadline:
        os.pwrite(descriptor, b"y" * MIB, 0)
        os.fsync(descriptor)


def extend_file(path, deadline):
    descriptor = os.open(path, os.O_WRONLY)
    while time.monotonic() < deadline:
        if get_outcome(os.write, descriptor, b"z" * 64 * KIB) != "ok":
            time.sleep(0.002)
    os.close(descriptor)


def check_quota(cluster):
    paths = [f"{cluster.mounts[0]}/file-{index}" for index in range(6)]
    functions = 4 * [overwrite_file] + 2 * [extend_file]
    for path, function in zip(paths, functions, strict=True):
        write_file(path, b"x" * MIB * (function is overwrite_file))
        os.chown(path, USER, 0)
    cluster.check_admin(f"quota set --user {USER} --bytes {LIMIT_BYTES}")
    cluster.binary = BINARY
    cluster.stop_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.upgrade_mount()
    deadline, context = time.monotonic() + DURATION_SECONDS, multiprocessing.get_context("fork")
    processes = [
        context.Process(target=function, args=(path, deadline))
        for path, function in zip(paths, functions, strict=True)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join(60)
    used_bytes = sum(os.stat(path).st_size for path in paths)
    log(f"used_bytes={used_bytes} limit_bytes={LIMIT_BYTES}")
    if used_bytes > LIMIT_BYTES:
        return f"used_bytes={used_bytes} exceeds limit_bytes={LIMIT_BYTES}"
    return None


run_scenario(
    check_quota,
    binary=os.environ.get("SHINGLEFS_PREVIOUS", BINARY),
    nodes=5,
    shards=1,
    mounts=1,
    drives_per_node=2,
    drive_size="256MiB",
    drive_model="none",
)

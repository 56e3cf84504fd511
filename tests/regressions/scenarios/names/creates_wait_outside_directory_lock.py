"""An `open` waits for its create's commit without the directory's lock, and returns its result.

Each check stalls all metadata drives, so that lookups continue and commits wait.
"""

import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.scenario import run_scenario

FLAGS = os.O_CREAT | os.O_WRONLY | os.O_APPEND
STALL_MS = 4000
# It exceeds the arrival of a request.
REQUEST_DELAY = 0.3


def stall_commits(cluster: Cluster, name: str) -> None:
    # A worker's first create on a shard still holds the lock.
    for index, mount in enumerate(cluster.mounts):
        write_file(f"{mount}/{name}-{index}", b"")
        os.unlink(f"{mount}/{name}-{index}")
    fault = f"stall:{STALL_MS}"
    calls = [start_thread(cluster.inject_fault, node, "metadata", fault) for node in cluster.nodes]
    for call in calls:
        call.result()


def append_byte(path: str, flags: int) -> None:
    descriptor = os.open(path, FLAGS | flags)
    assert os.readlink(f"/proc/self/fd/{descriptor}") == path
    os.write(descriptor, b"x")
    os.close(descriptor)


def check_concurrent_lookups(cluster: Cluster) -> None:
    path = f"{cluster.mounts[0]}/new"
    creation = start_thread(os.open, path, FLAGS | os.O_EXCL)
    time.sleep(REQUEST_DELAY)
    assert get_outcome(os.stat, f"{cluster.mounts[0]}/absent") == "ENOENT"
    assert get_outcome(os.stat, f"{cluster.mounts[1]}/new") == "ENOENT", "the lookup has waited"
    assert not creation.done(), "`open` has returned before the commit"
    status, descriptor = os.stat(path), creation.result()
    assert status.st_ino == os.stat(f"{cluster.mounts[1]}/new").st_ino
    assert os.readlink(f"/proc/self/fd/{descriptor}") == path
    os.close(descriptor)


def check_races(cluster: Cluster) -> None:
    expected_results = {
        "exclusive": (os.O_EXCL, ["EEXIST"] * 3 + ["ok"]),
        "shared": (0, ["ok"] * 4),
    }
    calls = {
        name: [
            start_thread(get_outcome, append_byte, f"{mount}/{name}", flags)
            for mount in cluster.mounts * 2
        ]
        for name, (flags, _) in expected_results.items()
    }
    for name, (_, expected) in expected_results.items():
        outcomes = sorted(call.result() for call in calls[name])
        assert outcomes == expected, f"{name}: {outcomes}"
        assert read_file(f"{cluster.mounts[1]}/{name}") == b"x" * expected.count("ok")


def check_upgrade(cluster: Cluster) -> None:
    mount = cluster.mounts[0]
    creation = start_thread(get_outcome, append_byte, f"{mount}/upgraded", os.O_EXCL)
    time.sleep(REQUEST_DELAY)
    cluster.upgrade_mount()
    assert creation.result() == "ok"


def check_kill(cluster: Cluster) -> None:
    mount = cluster.mounts[0]
    creation = start_thread(get_outcome, os.open, f"{mount}/killed", FLAGS | os.O_EXCL)
    time.sleep(REQUEST_DELAY)
    cluster.kill_worker()
    assert creation.result() == "EIO"
    append_byte(f"{mount}/killed", 0)


def check_cluster(cluster: Cluster) -> None:
    for check in (check_concurrent_lookups, check_races, check_upgrade, check_kill):
        stall_commits(cluster, check.__name__)
        check(cluster)


run_scenario(check_cluster, timeout=120, nodes=5, shards=1)

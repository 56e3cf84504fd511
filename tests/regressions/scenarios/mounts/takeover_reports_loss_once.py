# Bug: K443
"""The `fsync` of a later descriptor reports a loss once, however many workers follow."""

import mmap
import os
import signal

from harness.calls import Call, get_outcome
from harness.cluster import Cluster
from harness.files import write_file
from harness.scenario import run_scenario


def sync_file(path: str) -> None:
    with open(path, "r+b") as file:
        os.fsync(file.fileno())


def signal_nodes(cluster: Cluster, number: int) -> None:
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", number)


def check_cluster(cluster: Cluster) -> str | None:
    write_file(path := f"{cluster.mounts[0]}/file", b"." * 4096)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[:1] == b"."
    # Without a commit, the store is lost also if the kernel has written it back.
    signal_nodes(cluster, signal.SIGSTOP)
    mapping[:5] = b"store"
    cluster.kill_worker()
    signal_nodes(cluster, signal.SIGCONT)
    mapping.close()
    error = get_outcome(os.close, descriptor)
    assert error in ("ESTALE", "EIO")

    # Only `close` has had the error, so a further worker must keep it.
    cluster.upgrade_mount()
    outcomes = [get_outcome(sync_file, path) for _ in range(2)]
    for replace_worker in cluster.upgrade_mount, cluster.kill_worker:
        replace_worker()
        os.statvfs(cluster.mounts[0])
        outcomes.append(get_outcome(sync_file, path))

    # The successor cannot tell whether this call is the one that was to report the loss.
    descriptor = os.open(path, os.O_RDWR)
    signal_nodes(cluster, signal.SIGSTOP)
    sync = Call(os.fsync, descriptor)
    assert sync.wait_for_outcome(0.5) == "pending"
    cluster.kill_worker()
    signal_nodes(cluster, signal.SIGCONT)
    outcomes += sync.wait_for_outcome(90), get_outcome(os.fsync, descriptor)
    if outcomes != (expected := [error, "ok", "ok", "ok", error, "ok"]):
        return f"the calls of fsync returned {outcomes}, expected {expected}"
    return None


run_scenario(check_cluster, nodes=5, mounts=1)

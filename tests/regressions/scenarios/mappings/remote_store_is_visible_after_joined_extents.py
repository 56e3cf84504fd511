# Bug: K480
"""The cleaner joins the extent of another mount's store with that of a later local change. A lock
then keeps the outdated page, whose next write-back replaces the other mount's fsynced bytes.
"""

import fcntl
import mmap
import os

from harness.calls import wait_until
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.scenario import run_scenario

PAGE_BYTES = 4096


def store_bytes(mapping: mmap.mmap, offset: int, data: bytes) -> None:
    mapping[offset : offset + len(data)] = data
    mapping.flush()


def check_local_change(cluster: Cluster, kind: str) -> list[str]:
    path, remote_path = (f"{mount}/{kind}" for mount in cluster.mounts)
    write_file(path, b"." * 2 * PAGE_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    remote_mapping = mmap.mmap(os.open(remote_path, os.O_RDWR), 0)
    assert mapping[:] == b"." * 2 * PAGE_BYTES
    store_bytes(remote_mapping, 0, b"remote")
    if kind == "store":
        store_bytes(mapping, PAGE_BYTES, b"local")
    else:
        os.pwrite(descriptor, b"local", PAGE_BYTES)
        os.fsync(descriptor)
    assert wait_until(lambda: "Staging" not in cluster.check_admin("file-info", path), 60)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    violations = []
    if (actual := mapping[:6]) != b"remote":
        violations.append(f"after a {kind} and a lock, the mapping has {actual}")
    store_bytes(mapping, 6, b"local")
    if (actual := read_file(remote_path)[:11]) != b"remotelocal":
        violations.append(f"after a {kind}, a lock and a store, the file has {actual}")
    return violations


def check_cluster(cluster: Cluster) -> list[str]:
    return [text for kind in ("store", "write") for text in check_local_change(cluster, kind)]


run_scenario(check_cluster, nodes=6, shards=1)

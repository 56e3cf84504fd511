# Bug: K40
"""A directory's rename succeeds although the commit that it starts for a file below it fails.

The file has a store to a hole, which does not fit into its quota.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import MIB, read_file, write_file
from harness.scenario import run_scenario

DATA = b"x" * 5000


def check_rename(cluster: Cluster, kind: str) -> str | None:
    tree, other_tree = (f"{mount}/{kind}" for mount in cluster.mounts)
    os.makedirs(f"{tree}/temporary")
    cluster.check_admin("quota set --bytes 1MiB --path", tree)
    path = f"{tree}/temporary/shard"
    descriptor = os.open(f"{tree}/shard" if kind == "moved" else path, os.O_CREAT | os.O_RDWR)
    if kind == "moved":
        os.rename(f"{tree}/shard", path)
    elif kind == "linked":
        os.link(path, f"{tree}/latest")
    os.ftruncate(descriptor, len(DATA))
    write_file(f"{other_tree}/other_job", bytes(MIB - 1000))
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = DATA
    outcome = get_outcome(os.rename, f"{tree}/temporary", f"{tree}/final")
    if outcome != "EDQUOT" or os.path.exists(f"{other_tree}/final"):
        return f"the rename above the {kind} file returned {outcome}: {os.listdir(other_tree)}"
    os.unlink(f"{other_tree}/other_job")
    os.rename(f"{tree}/temporary", f"{tree}/final")
    if read_file(f"{other_tree}/final/shard") != DATA:
        return f"the second rename published the {kind} file without its stores"
    return None


def check_cluster(cluster: Cluster) -> list[str]:
    results = (check_rename(cluster, kind) for kind in ("plain", "moved", "linked"))
    return [text for text in results if text]


run_scenario(check_cluster, nodes=5)

# Bug: K273
"""A mount has buffered a write, another commits an overlapping one, and the shard's leader is
killed. The first mount's fsync fails with ESTALE, and also drops the bytes outside the overlap.

With --control, the leader keeps running.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"...")
    leader = cluster.get_status()["shards"][0]["leader"]
    os.pwrite(descriptor := os.open(path, os.O_WRONLY), b"aa", 1)
    time.sleep(0.2)
    write_file(other_path, b"bb", flags=0)
    if not IS_CONTROL:
        cluster.kill_nodes([leader])
    outcome = get_outcome(os.fsync, descriptor)
    if (outcome, actual := read_file(other_path)) != ("ok", b"bba"):
        return f"fsync returned {outcome}, and the file has {actual}, expected b'bba'"


run_scenario(check_cluster, nodes=5, shards=1)

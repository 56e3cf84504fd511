# Bug: K273
"""Two mounts have buffered overlapping writes. The earlier one commits, and the shard's leader is
killed. The fsync of the later one fails with ESTALE.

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
    descriptor, other_descriptor = (os.open(name, os.O_WRONLY) for name in (path, other_path))
    os.pwrite(other_descriptor, b"bb", 0)
    time.sleep(0.2)
    os.pwrite(descriptor, b"aa", 1)
    time.sleep(0.2)
    os.close(other_descriptor)
    if not IS_CONTROL:
        cluster.kill_nodes([leader])
    if (outcome := get_outcome(os.fsync, descriptor)) != "ok":
        return f"fsync returned {outcome}"
    assert (actual := read_file(other_path)) == b"baa", f"the file has {actual}, expected b'baa'"


run_scenario(check_cluster, nodes=5, shards=1)

# Bug: K39
"""A buffered write that commits within 5 s, but after a failover, replaces another mount's later
synced write.

--control keeps the leader.
"""

import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    leader = cluster.get_status()["shards"][0]["leader"]
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT), b"old")
    write_file(other_path, b"new", flags=0)
    cluster.kill_nodes([] if IS_CONTROL else [leader])
    outcome = get_outcome(os.close, descriptor)
    if (content := read_file(other_path)) != b"new":
        return f"the file holds {content}, expected b'new'; the first writer's close: {outcome}"


run_scenario(check_cluster, nodes=5, shards=1)

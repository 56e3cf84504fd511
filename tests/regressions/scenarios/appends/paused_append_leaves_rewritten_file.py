# Bug: K342
"""A paused mount has a buffered append. A second mount rewrites the file, and publishes it by a
rename. Their shard writes a snapshot and restarts. The append then commits to the published file.

With --control, the nodes do not restart.
"""

import os
import signal
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

# A snapshot follows at most 1.25 MiB of log on a metadata drive of 64 MiB.
XATTR_COUNT, XATTR_BYTES = 60, 50_000


def check_cluster(cluster):
    path, other_path = (f"{mount}/checkpoint" for mount in cluster.mounts)
    descriptor = os.open(f"{path}.tmp", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"old")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    try:
        write_file(f"{other_path}.tmp", b"new")
        os.rename(f"{other_path}.tmp", other_path)
        for _ in range(XATTR_COUNT):
            os.setxattr(cluster.mounts[1], "user.filler", os.urandom(XATTR_BYTES))
        time.sleep(6)
        if not IS_CONTROL:
            cluster.kill_nodes(cluster.nodes)
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_healthy()
        assert read_file(other_path) == b"new"
    finally:
        cluster.send_signal("mount-0", signal.SIGCONT)
    outcome = get_outcome(os.close, descriptor)
    if (content := read_file(other_path)) != b"new":
        return f"the published file holds {content}, and the close returned {outcome}"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

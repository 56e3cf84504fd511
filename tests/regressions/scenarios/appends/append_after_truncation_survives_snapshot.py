# Bug: K342
"""One mount truncates a log that another has open, as `copytruncate` does. Seconds later that mount
appends. Their shard writes a snapshot and restarts before the commit, and the append is dropped
with ESTALE although it followed the truncation.

With --control, the nodes do not restart.
"""

import os
import signal
import time

from harness.calls import get_outcome
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

# A snapshot follows at most 1.25 MiB of log on a metadata drive of 64 MiB.
XATTR_COUNT, XATTR_BYTES = 60, 50_000


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"old")
    os.fsync(descriptor)
    os.truncate(other_path, 0)
    time.sleep(3)
    os.write(descriptor, b"new")
    # The pause only keeps the append buffered on a slow host.
    cluster.send_signal("mount-0", signal.SIGSTOP)
    try:
        for _ in range(XATTR_COUNT):
            os.setxattr(cluster.mounts[1], "user.filler", os.urandom(XATTR_BYTES))
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill_nodes(cluster.nodes)
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_healthy()
    finally:
        cluster.send_signal("mount-0", signal.SIGCONT)
    outcome, content = get_outcome(os.fsync, descriptor), read_file(other_path)
    if (outcome, content) != ("ok", b"new"):
        return f"fsync returned {outcome}, and the log holds {content}"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

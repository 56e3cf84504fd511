# Bug: K342
"""A log has passed a metadata recovery, and was truncated before it is opened. Two mounts append to
it. Their shard writes a snapshot and restarts, and the buffered append is dropped with ESTALE.

With --control, there is no recovery.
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
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    write_file(path, b"old")
    if not IS_CONTROL:
        cluster.stop_processes(["mount-0", "mount-1"])
        cluster.replace_metadata_drives(cluster.nodes[:3])
        cluster.check_admin("metadata recover --accept-loss")
        cluster.wait_until_healthy()
        for index in range(len(cluster.mounts)):
            cluster.start_mount(index)
    os.truncate(path, 0)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"a")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    try:
        write_file(other_path, b"b", os.O_APPEND)
        for _ in range(XATTR_COUNT):
            os.setxattr(cluster.mounts[1], "user.filler", os.urandom(XATTR_BYTES))
        time.sleep(3)
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_healthy()
    finally:
        cluster.send_signal("mount-0", signal.SIGCONT)
    outcome, content = get_outcome(os.fsync, descriptor), read_file(other_path)
    if outcome != "ok" or content not in (b"ab", b"ba"):
        return f"fsync returned {outcome}, and the log holds {content}"
    return None


run_scenario(check_cluster, nodes=5, shards=1)

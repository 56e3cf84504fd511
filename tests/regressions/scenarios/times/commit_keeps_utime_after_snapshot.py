# Bug: K184
"""A paused mount has a buffered write, and another sets the file's modification time. The commit
replaces that time after all nodes have restarted from a later snapshot.

With --control, the shard takes no snapshot.
"""

import os
import signal
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

EXPLICIT_TIME_SECONDS = 5
# A replica takes a snapshot after 1/64 of its drive, which is 1 MiB of log.
XATTR_BYTES, XATTR_COUNT = 3000, 1000


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(filler_path := f"{cluster.mounts[1]}/filler", b"")
    os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT), b"data")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(1)
    os.utime(other_path, (EXPLICIT_TIME_SECONDS, EXPLICIT_TIME_SECONDS))
    for _ in range(0 if IS_CONTROL else XATTR_COUNT):
        os.setxattr(filler_path, "user.filler", os.urandom(XATTR_BYTES))
    time.sleep(3)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.send_signal("mount-0", signal.SIGCONT)
    os.close(descriptor)
    if (actual_seconds := int(os.stat(other_path).st_mtime)) != EXPLICIT_TIME_SECONDS:
        return f"st_mtime is {actual_seconds}, expected {EXPLICIT_TIME_SECONDS}"


run_scenario(check_cluster, nodes=5, shards=1)

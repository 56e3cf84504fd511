# Bug: K333
"""A paused mount has a buffered write, and another stores to other bytes of that page. The first
mount drops its write with ESTALE after all nodes have restarted from a later snapshot.

With --control, the shard takes no snapshot.
"""

import os
import signal
import time

from harness.files import write_file
from harness.forgotten_changes import check_writes_beside_stores
from harness.scenario import IS_CONTROL, run_scenario

# A replica takes a snapshot after 1/64 of its drive, which is 1 MiB of log.
XATTR_BYTES, XATTR_COUNT = 3000, 1000


def check_cluster(cluster):
    write_file(filler_path := f"{cluster.mounts[1]}/filler", b"")

    def run_change(change):
        cluster.send_signal("mount-0", signal.SIGSTOP)
        change()
        for _ in range(0 if IS_CONTROL else XATTR_COUNT):
            os.setxattr(filler_path, "user.filler", os.urandom(XATTR_BYTES))
        time.sleep(3)
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.send_signal("mount-0", signal.SIGCONT)

    return check_writes_beside_stores(cluster, run_change)


run_scenario(check_cluster, nodes=5, shards=1)

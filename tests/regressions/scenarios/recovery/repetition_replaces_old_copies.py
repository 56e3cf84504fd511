# Bug: K180
"""`metadata recover` is interrupted once its groups have started, and then repeated. The repetition
succeeds without replacing the copies. A second recovery therefore issues the same inode ids again.

--control does not interrupt the first command.
"""

import os
import re
import signal
import subprocess

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario


def has_quorums(cluster):
    return not re.search(r" no ", cluster.check_admin("metadata list"))


def check_cluster(cluster):
    cluster.log_admin("metadata copy")
    arguments = f"metadata recover --accept-loss --config {cluster.directory}/admin.toml".split()
    inodes = []
    for index in range(2):
        cluster.stop_processes(["mount-0"])
        cluster.replace_metadata_drives(cluster.nodes)
        with subprocess.Popen([cluster.binary, *arguments]) as process:
            assert wait_until(lambda: has_quorums(cluster), 60, 0.01)
            if not IS_CONTROL:
                process.send_signal(signal.SIGTERM)
        cluster.wait_until_healthy()
        cluster.check_admin("metadata recover --accept-loss")
        cluster.log_admin("metadata list")
        cluster.start_mount()
        os.mkdir(path := f"{cluster.mounts[0]}/directory-{index}")
        inodes.append(os.stat(path).st_ino)
    if inodes[0] == inodes[1]:
        return f"the two directories have the inode ids {inodes}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

# Bug: K128
"""Interrupts an unprivileged `create` after it has initialized the map, and repeats it.

--control does not interrupt it.
"""

import os
import subprocess

from harness.calls import wait_until
from harness.commands import BINARY
from harness.scenario import IS_CONTROL, run_scenario

USER_ID = 65534


def check_cluster(cluster):
    cluster.stop_cluster()
    for node in cluster.nodes:
        # The data drives have the first cluster's metadata copies, which `create` would protect.
        for drive in "metadata", 0, 1:
            cluster.format_drive(node, drive)
    os.unlink(log_path := f"{cluster.directory}/logs/node-0.log")
    cluster.start_nodes(cluster.nodes)
    for name in (".", "admin.toml", "admin.pem"):
        os.chown(f"{cluster.directory}/{name}", USER_ID, USER_ID)
    arguments = [BINARY, "create", "--config", f"{cluster.directory}/admin.toml"]
    if not IS_CONTROL:
        process = subprocess.Popen(arguments, user=USER_ID)
        assert wait_until(lambda: "leading the cluster map" in open(log_path).read(), 30, 0.002)
        process.terminate()
        assert process.wait() != 0
    code = subprocess.run(arguments, user=USER_ID).returncode
    cluster.check_admin("wait-healthy")
    cluster.start_mount()
    owner = os.stat(cluster.mounts[0]).st_uid
    if owner != USER_ID:
        return (
            f"create exits with {code}; the root directory's owner is {owner}, expected {USER_ID}"
        )


run_scenario(check_cluster, mounts=1, nodes=5, shards=4, drive_model="smr")

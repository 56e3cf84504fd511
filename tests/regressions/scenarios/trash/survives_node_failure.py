# Bug: K12
"""On a nearly empty cluster without a spare node, one node that is down beyond the grace period
destroys the trash. The control kills no node.
"""

import os
import time

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, data = f"{cluster.mounts[0]}/dataset", os.urandom(60 * MIB)
    write_file(path, data)
    os.unlink(path)
    time.sleep(4)
    if not IS_CONTROL:
        cluster.kill_process("node-4")
    time.sleep(25)
    if not IS_CONTROL:
        cluster.start_node(4)
    cluster.run_admin("wait-healthy --timeout 30")
    code, output = cluster.run_admin(f"trash restore {path}")
    if code or read_file(path) != data:
        return f"trash restore exited with {code}: {' '.join(output.split())}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5, node_grace_period="10s")

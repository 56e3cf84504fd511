# Bug: K62
"""A deleted file stays restorable after the nodes have run briefly with clocks 25 hours ahead."""

import os
import time

from harness.files import write_file
from harness.libc import create_skewed_environment
from harness.scenario import IS_CONTROL, run_scenario


def check_trash(cluster):
    write_file(path := f"{cluster.mounts[0]}/file", b"data")
    os.unlink(path)
    for offset_seconds in (0 if IS_CONTROL else 25 * 3600, 0):
        time.sleep(3)
        environment = create_skewed_environment(cluster.scratch_directory, offset_seconds)
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.start_node(node, environment)
        cluster.wait_until_healthy()
    exit_status, output = cluster.run_admin("trash restore", path)
    return output if exit_status else None


run_scenario(check_trash, nodes=5, mounts=1, shards=1)

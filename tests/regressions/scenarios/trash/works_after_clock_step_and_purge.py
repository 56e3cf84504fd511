# Bug: K154
"""After a brief forward step of the clocks, `trash purge` switches the trash off for the length of
that step: files that are deleted later cannot be restored.

--control restarts the nodes without the step.
"""

import os
import time

from harness.files import write_file
from harness.libc import create_skewed_environment
from harness.scenario import IS_CONTROL, run_scenario


def check_trash(cluster):
    for offset_seconds in (0 if IS_CONTROL else 25 * 3600, 0):
        environment = create_skewed_environment(cluster.scratch_directory, offset_seconds)
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.start_node(node, environment)
        cluster.wait_until_healthy()
        write_file(path := f"{cluster.mounts[0]}/earlier", b"data")
        os.unlink(path)
    cluster.check_admin("trash purge")
    time.sleep(2)
    write_file(path := f"{cluster.mounts[0]}/later", b"data")
    os.unlink(path)
    time.sleep(6)
    cluster.log_admin("status")
    exit_status, output = cluster.run_admin("trash restore", path)
    return output if exit_status else None


run_scenario(check_trash, nodes=5, mounts=1, shards=1)

# Bug: K169
"""After one node gets a smaller metadata drive, `drain` refuses every other node, although five
nodes with large drives remain. The check takes all drives to be as small as the smallest.

--control replaces the drive by one of the same size.
"""

import os

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.stop_nodes([0])
    os.unlink(cluster.get_drive_path(0, "metadata"))
    if not IS_CONTROL:
        cluster.edit_config(0, r"^metadata_drive_size = .*", 'metadata_drive_size = "64MiB"')
    cluster.format_drive(0, "metadata")
    cluster.start_node(0)
    cluster.wait_until_healthy()
    exit_status, output = cluster.log_admin("drain --node 6 --wait", timeout=90)
    if exit_status:
        return output
    cluster.wait_until_healthy()


run_scenario(check_cluster, mounts=1, nodes=7, shards=48, metadata_drive_size="32GiB")

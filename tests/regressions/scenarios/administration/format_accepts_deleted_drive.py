# Bug: K129
"""Deletes and formats a drive of a `local up` cluster, as docs/operations/drives.md says.

--control spells the path with `..`, as the configuration file does.
"""

import os

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.stop_nodes([4])
    os.unlink(
        path
        := f"{cluster.directory}/{'node-configs/../' if IS_CONTROL else ''}nodes/4/data-0.drive"
    )
    code, output = cluster.run_binary(
        "format", "--config", cluster.get_config_path(4), path, timeout=30
    )
    if code != 0:
        return output


run_scenario(check_cluster, mounts=0, nodes=5, shards=1)

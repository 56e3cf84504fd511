# Bug: K3
"""Three voters commit a name. After a power cut, two of them have old metadata drives, and the
third stays down. The group then serves a state without the name.
"""

import os
import shutil

from harness.calls import Call, call_with_timeout
from harness.scenario import run_scenario


def check_cluster(cluster):
    cluster.kill_nodes(range(5))
    paths = [cluster.get_drive_path(node, "metadata") for node in (0, 1)]
    copy_paths = [shutil.copy(path, f"{path}.old") for path in paths]
    cluster.start_nodes(range(3))
    call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/directory")
    cluster.cut_power(range(3))
    for copy_path, path in zip(copy_paths, paths, strict=True):
        os.rename(copy_path, path)
    cluster.start_nodes((0, 1, 3, 4))
    if Call(os.stat, f"{cluster.mounts[1]}/directory").wait_for_outcome(40) == "ENOENT":
        return "the completed mkdir was undone"


run_scenario(check_cluster, drives_per_node=1, nodes=5, shards=1, metadata_drive_size="16MiB")

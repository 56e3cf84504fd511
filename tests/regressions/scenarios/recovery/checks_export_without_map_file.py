# Bug: K125
"""An export of an erased filesystem replaces current replicas if it lacks its cluster-map file.

--control keeps that file.
"""

import os

from harness.commands import check_success
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    for index in range(500):
        os.mkdir(f"{cluster.mounts[0]}/old-{index}")
    cluster.check_admin("metadata export", export_directory := f"{cluster.directory}/export")
    if not IS_CONTROL:
        os.remove(f"{export_directory}/cluster-map")
    cluster.stop_cluster()
    for path in map(cluster.get_config_path, cluster.nodes):
        check_success(cluster.run_binary("format", "--force", "--config", path))
    cluster.start_nodes(cluster.nodes)
    cluster.check_admin("create")
    cluster.start_mount()
    cluster.dataset.write_tree("new", 20, 1000)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives([0, 1, 2])
    if cluster.log_admin(f"metadata recover --accept-loss --from {export_directory}")[0]:
        cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    if bad_counts := cluster.dataset.count_bad_files():
        return f"reads of 20 fsynced files that two replicas held: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

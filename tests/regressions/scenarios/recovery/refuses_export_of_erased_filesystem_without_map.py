# Bug: K125
"""Formats and creates a cluster again, loses all metadata drives, and supplies the first
filesystem's export before the right one.

--control supplies only the right export.
"""

import time

from harness.commands import check_success
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    old_export, new_export = (f"{cluster.scratch_directory}/{name}" for name in ("old", "new"))
    cluster.dataset.write_files({"old": 1000})
    cluster.check_admin("metadata export", old_export)
    cluster.stop_cluster()
    for node in cluster.nodes:
        config_path = cluster.get_config_path(node)
        check_success(cluster.run_binary("format", "--force", "--config", config_path))
    cluster.start_nodes(cluster.nodes)
    cluster.check_admin("create")
    cluster.start_mount()
    sizes = cluster.dataset.write_files({f"new-{index}": 4 * MIB for index in range(10)})
    cluster.stop_processes(["mount-0"])
    time.sleep(15)
    cluster.check_admin("metadata export", new_export)
    cluster.replace_metadata_drives(cluster.nodes)
    command = "metadata recover --accept-loss --from"
    if not IS_CONTROL and cluster.log_admin(f"{command} {old_export}")[0] == 0:
        time.sleep(30)
        cluster.replace_metadata_drives(cluster.nodes)
    cluster.log_admin(f"{command} {new_export}")
    cluster.check_admin("metadata recover --accept-loss")  # Needed after a refusal.
    cluster.start_mount()
    if bad_files := cluster.dataset.find_bad_files(sizes):
        return f"{len(bad_files)} of {len(sizes)} fsynced files are lost"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

# Bug: K30
"""Replaces all metadata drives of five nodes, and runs `create`, as `status` then suggests.

--control goes directly to `metadata recover`.
"""

import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 3_000_000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    time.sleep(30)
    cluster.check_admin("metadata copy")
    cluster.check_admin(f"metadata export {cluster.directory}/export")
    cluster.replace_metadata_drives(cluster.nodes)
    cluster.log_admin("status")
    if not IS_CONTROL and cluster.log_admin("create")[0] == 0:
        log("empty zones after create:", cluster.get_status()["empty_zone_count"])
        cluster.log_admin(f"metadata recover --from {cluster.directory}/export")
        # The operator finds an empty filesystem, restarts once, and then starts over with blank
        # drives.
        cluster.stop_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.check_admin("wait-healthy --timeout 60")
        time.sleep(15)
        log("empty zones after a restart:", cluster.get_status()["empty_zone_count"])
        cluster.replace_metadata_drives(cluster.nodes)
    cluster.check_admin(f"metadata recover --accept-loss --from {cluster.directory}/export")
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return f"{len(bad_files)} of {len(sizes)} files are unreadable after the recovery"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

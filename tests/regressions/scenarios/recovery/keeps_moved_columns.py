# Bug: K10
"""Copies the metadata, drains one data drive on each of eight nodes, and recovers shard 0 from the
copy.

No file changes after the copy, and no data drive fails. --control drains nothing.
"""

import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 4_000_000 for index in range(30)})
    cluster.restart_cluster()
    time.sleep(10)
    cluster.check_admin("metadata copy")
    drives = {drive["node"]: drive["drive"] for drive in cluster.get_status()["drives"]}
    for node in [] if IS_CONTROL else range(8):
        cluster.check_admin(f"drain --drive {drives[node]} --wait")
    if cluster.dataset.find_bad_files(sizes):
        raise RuntimeError("files are bad before the recovery")
    cluster.stop_processes(["mount-0"])
    status = cluster.get_status()
    cluster.replace_metadata_drives(status["shards"][0]["voters"])
    cluster.check_admin("metadata recover --accept-loss")
    time.sleep(25)
    log(
        "empty zones before the recovery:",
        status["empty_zone_count"],
        "and after it:",
        cluster.get_status()["empty_zone_count"],
    )
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    cluster.log_admin("fsck")
    if bad_files:
        return (
            f"{len(bad_files)} of {len(sizes)} files that are older than the copy are unreadable"
            f" {sorted(set(bad_files.values()))}"
        )


run_scenario(check_cluster, mounts=1)

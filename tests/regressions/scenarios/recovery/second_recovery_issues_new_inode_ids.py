# Bug: K126
"""Recovers twice from one export, and creates a directory after each recovery.

--control also writes file data after each recovery, which leaves the term in a zone header.
"""

import os

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.check_admin(f"metadata export {cluster.directory}/export")
    inodes = []
    for index in range(2):
        cluster.stop_processes(["mount-0"])
        cluster.replace_metadata_drives(cluster.nodes)
        cluster.check_admin(f"metadata recover --accept-loss --from {cluster.directory}/export")
        cluster.start_mount()
        os.mkdir(path := f"{cluster.mounts[0]}/directory-{index}")
        inodes.append(os.stat(path).st_ino)
        if IS_CONTROL:
            cluster.dataset.write_files({"file": 3_000_000})
    if inodes[0] == inodes[1]:
        return f"the two directories have the inode ids {inodes}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

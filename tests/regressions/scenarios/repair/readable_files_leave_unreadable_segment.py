# Bug: K167
"""Three data drives are lost for good, and the operator deletes all files that `fsck` lists. The
readable files of those segments are never copied, so they keep no redundancy, `status` stays
unavailable, and the drives cannot be removed. `fsck`, to which `status` refers, is clean.

--control loses two drives.
"""

import os
import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("small", 400, 50_000, thread_count=16)
    time.sleep(30)  # Staged files move to 8+2 segments.
    sizes = cluster.dataset.sizes
    cluster.dataset.sizes = dict(list(sizes.items())[::40])
    columns = max(cluster.list_segments().values(), key=len)
    assert len(columns) == 10, columns
    cluster.dataset.sizes = sizes
    rows = cluster.check_admin("list-drives").splitlines()
    columns = columns[: 2 if IS_CONTROL else 3]
    cluster.kill_nodes(nodes := [column.node for column in columns])
    for column in columns:
        index = int(any(column.drive in row and "data-1" in row for row in rows))
        cluster.format_drive(column.node, index)
    cluster.start_nodes(nodes)
    time.sleep(10)
    lost_paths = cluster.get_json("fsck")["lost_paths"]
    log(f"deleting {len(lost_paths)} of {len(sizes)} files")
    for path in lost_paths:
        os.unlink(cluster.mounts[0] + path)
        del sizes[path[1:]]
    assert not cluster.dataset.count_bad_files()
    cluster.check_admin("trash purge")
    exit_status, _ = cluster.run_admin("wait-healthy --timeout 40")
    cluster.log_admin(f"remove --drive {columns[0].drive}")
    if exit_status:
        return f"status: {cluster.format_status()}; fsck: {cluster.run_admin('fsck')}"


run_scenario(check_cluster, mounts=1, nodes=14, shards=1)

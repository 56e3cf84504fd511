# Bug: K732
"""A file moves to a directory of another shard, which is then recovered from an earlier copy. The
root directory's inode quota is used up. `metadata recover` must still give the file a name in
/lost+found-TIME and leave a consistent filesystem, as it copies files also above a quota.

--control leaves the quota with room for one more inode.
"""

import glob
import os
import re

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard


def check_cluster(cluster):
    root = cluster.mounts[0]
    cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(600)})
    parents = {get_shard(f"{root}/{name}"): f"{root}/{name}" for name in os.listdir(root)}
    write_file(f"{parents[0]}/moved", b"data")
    assert get_shard(f"{parents[0]}/moved") == 0
    cluster.check_admin(f"quota set --path {root}")
    inode_count = cluster.get_quotas()["/"]["used_inode_count"]
    cluster.check_admin(f"quota set --path {root} --inodes {inode_count + IS_CONTROL}")
    listing = cluster.check_admin("metadata copy")
    os.rename(f"{parents[0]}/moved", f"{parents[1]}/moved")

    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 1 +yes +(\S+)", listing)[1].split(","))
    cluster.check_admin("metadata recover")
    results = [cluster.log_admin("metadata recover --accept-loss") for _ in range(2)]
    cluster.start_mount()
    if cluster.log_admin("fsck")[0] != 0 or not glob.glob(f"{root}/lost+found-*/*"):
        return f"the file has no name after two recoveries: {results[-1][1].splitlines()[-1]}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

# Bug: K696
"""A mount reads a sealed file, and is unmounted cleanly. `metadata recover --accept-loss` must then
complete, because no application or mount runs.

--control does not seal the file.
"""

import os
import re

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard


def check_cluster(cluster):
    root = cluster.mounts[0]
    cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(600)})
    parents = {get_shard(f"{root}/{name}"): f"{root}/{name}" for name in os.listdir(root)}
    listing = cluster.check_admin("metadata copy")
    # The recovery of shard 1 leaves this name of shard 0 without an inode.
    os.mkfifo(f"{parents[1]}/late")
    os.rename(f"{parents[1]}/late", f"{root}/late")
    if not IS_CONTROL:
        assert cluster.run_binary("tree", "seal", parents[0])[0] == 0
    read_file(f"{parents[0]}/file")

    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 1 +yes +(\S+)", listing)[1].split(","))
    cluster.check_admin("metadata recover")
    exit_status, output = cluster.log_admin("metadata recover --accept-loss")
    if exit_status:
        for _ in range(3):
            if cluster.log_admin("metadata recover --accept-loss")[0] == 0:
                break
        return f"the recovery exited with {exit_status}: {output.splitlines()[-1]}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

# Bug: K645
"""Three versions of a dataset share a file by hard links. The newest is created and sealed after
the last metadata copy, and its shard is then recovered from that copy. `tree unseal` of all
remaining trees must make the file changeable again.

--control makes the copy after the seal, so that the newest version survives.
"""

import os
import re

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard


def check_cluster(cluster):
    root = cluster.mounts[0]
    cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(600)})
    parents = {get_shard(f"{root}/{name}"): f"{root}/{name}" for name in os.listdir(root)}
    first, second = f"{parents[0]}/v1", f"{parents[0]}/v2"
    os.mkdir(first), os.mkdir(second)
    write_file(f"{parents[0]}/sample", b"data")
    os.rename(f"{parents[0]}/sample", f"{first}/sample")
    os.link(f"{first}/sample", f"{second}/sample")
    listing = cluster.check_admin("metadata copy")
    os.mkdir(third := f"{parents[1]}/v3")
    os.link(f"{first}/sample", f"{third}/sample")
    shards = list(map(get_shard, (first, second, f"{first}/sample", third)))
    assert shards == [0, 0, 0, 1], shards
    log(cluster.run_binary("tree", "seal", third))
    if IS_CONTROL:
        listing = cluster.check_admin("metadata copy")

    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 1 +yes +(\S+)", listing)[1].split(","))
    cluster.log_admin("metadata recover")
    assert cluster.log_admin("metadata recover --accept-loss")[0] == 0
    cluster.start_mount()
    cluster.log_admin("fsck")
    for command in "unseal", "seal", "unseal":
        log(command, cluster.run_binary("tree", command, root))
    outcomes = {
        "write": get_outcome(write_file, f"{first}/sample", b"new"),
        "unlink of v1/sample": get_outcome(os.unlink, f"{first}/sample"),
        "unlink of v2/sample": get_outcome(os.unlink, f"{second}/sample"),
    }
    if set(outcomes.values()) != {"ok"}:
        return f"after `tree unseal` of the whole filesystem: {outcomes}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

# Bug: K227
"""A file has names on two shards, and another is removed. Ten seconds later, one shard loses
three voters, and is recovered from a replica that has every change. The recovery takes the unlink
for a lost change, and replaces a hard link by a copy.

--control creates an unrelated file on that shard after the unlink.
"""

import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    restored, intact = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    write_file(f"{intact}/file", b"old")
    for name in ("link", "removed"):
        os.link(f"{intact}/file", f"{restored}/{name}")
    os.unlink(f"{restored}/removed")
    if IS_CONTROL:
        time.sleep(1)
        write_file(f"{restored}/unrelated", b"")
    time.sleep(10)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"][:3])
    _, output = cluster.log_admin("metadata recover --accept-loss")
    assert "The shard 1 starts again" in output and "from the replica" in output
    cluster.start_mount()
    assert not os.path.exists(f"{restored}/removed")
    write_file(f"{intact}/file", b"new")
    if (content := read_file(f"{restored}/link")) != b"new":
        return f"no change was lost, but the hard link has {content}, expected b'new'"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

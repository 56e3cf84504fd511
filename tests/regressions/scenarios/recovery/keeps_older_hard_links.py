# Bug: K175
"""A file has two hard links in the metadata copy, and gets a third one on another shard after it.
The recovery replaces each of the two older names by a copy of its own, although no change of
them was lost. A write through one of them is then not visible through the other.

--control makes no third link.
"""

import os
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    os.mkdir(project := f"{cluster.mounts[0]}/project")
    names = create_shard_directories(project, 2)
    source, target = (f"{project}/{names[shard]}" for shard in (1, 0))
    write_file(f"{source}/model.pt", expected := generate_bytes("model", 4_000_000))
    os.link(f"{source}/model.pt", f"{source}/latest.pt")
    time.sleep(5)
    cluster.check_admin("metadata copy")
    if not IS_CONTROL:
        os.link(f"{source}/model.pt", f"{target}/snapshot.pt")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(output := cluster.check_admin("metadata recover --accept-loss"))
    cluster.start_mount()
    assert read_file(f"{source}/latest.pt") == expected
    write_file(f"{source}/model.pt", b"the next run")
    if read_file(f"{source}/latest.pt") != b"the next run":
        return f"model.pt and latest.pt are no longer one file; the recovery said {output!r}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

# Bug: K121
"""A recovery leaves both names of a renamed file as hard links, without a notice, if the new name's
directory goes to lost+found. A write to the old name then destroys the renamed file.

--control gives that directory its name before the metadata copy.
"""

import glob
import os
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    root = cluster.mounts[0]
    names = create_shard_directories(root, 2)
    project = f"{root}/{names[1]}"
    write_file(f"{project}/model.pt", expected := generate_bytes("release", 4_000_000))
    time.sleep(5)
    if not IS_CONTROL:
        cluster.check_admin("metadata copy")
    os.rename(f"{root}/{names[0]}", f"{project}/releases")
    if IS_CONTROL:
        cluster.check_admin("metadata copy")
    os.rename(f"{project}/model.pt", f"{project}/releases/release.pt")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(output := cluster.check_admin("metadata recover --accept-loss"))
    cluster.start_mount()
    [target] = glob.glob(f"{root}/*/*/release.pt")
    assert read_file(target) == expected
    write_file(f"{project}/model.pt", b"the next run")
    if (actual := read_file(target)) != expected and "release.pt" not in output:
        return f"{target.removeprefix(root)} contains {actual[:20]!r}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

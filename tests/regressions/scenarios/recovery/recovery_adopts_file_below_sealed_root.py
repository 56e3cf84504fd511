# Bug: K891
"""`metadata recover` gives each inode without a name one in /lost+found-TIME, also if the
filesystem's root is sealed.

A file moves from an intact shard to a directory of shard 2, which is then recovered from its
earlier copy. --control does not seal the root.
"""

import glob
import os

from harness.commands import check_success
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, RESTORED_SHARD, INTACT_SHARD = 4, 2, 1


def check_cluster(cluster) -> str | None:
    (mount,) = cluster.mounts
    names = create_shard_directories(mount, SHARD_COUNT)
    write_file(path := f"{mount}/{names[INTACT_SHARD]}/file", b"data")
    cluster.check_admin("metadata copy")
    os.rename(path, f"{mount}/{names[RESTORED_SHARD]}/file")
    if not IS_CONTROL:
        check_success(cluster.run_binary("tree", "seal", mount))
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][RESTORED_SHARD]["voters"])
    for _ in range(2):
        exit_status, output = cluster.log_admin("metadata recover --accept-loss")
    if exit_status:
        return f"the repeated recovery exited with {exit_status}: {output}"
    cluster.start_mount()
    if (contents := list(map(read_file, glob.glob(f"{mount}/lost+found-*/*")))) != [b"data"]:
        return f"lost+found has {contents}, expected the moved file"
    return None


run_scenario(check_cluster, mounts=1, shards=SHARD_COUNT)

# Bug: K158
"""A directory that a recovery moves to /lost+found-TIME stays in its former quota tree. After the
operator moves it elsewhere, its files, also new ones, count for that tree, whose users get EDQUOT.

--control renames the directory before the metadata copy, so that it keeps its name.
"""

import glob
import os
import re

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard


def check_cluster(cluster):
    root = cluster.mounts[0]
    names = cluster.dataset.write_files({f"team/d{index}/file": 0 for index in range(1500)})
    paths = [os.path.dirname(f"{root}/{name}") for name in names]
    directories = {get_shard(path): path for path in paths}
    cluster.check_admin(f"quota set --path {root}/team --bytes 10MiB")
    source, target = directories[0], f"{directories[1]}/run"
    if IS_CONTROL:
        os.rename(source, target)
    listing = cluster.check_admin("metadata copy")
    if not IS_CONTROL:
        os.rename(source, target)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 1 +yes +(\S+)", listing)[1].split(","))
    cluster.log_admin("metadata recover --accept-loss")
    cluster.start_mount()
    (path,) = [target] if IS_CONTROL else glob.glob(f"{root}/lost+found-*/*")
    check_command("mv", path, f"{root}/recovered")
    write_file(f"{root}/recovered/new", b"x" * 9 * MIB)
    used_bytes = cluster.get_quotas()["/team"]["used_bytes"]
    outcome = get_outcome(write_file, f"{root}/team/new", b"x" * 2 * MIB)
    cluster.log_admin("fsck")
    if used_bytes or outcome != "ok":
        return f"/team holds 0 bytes but is charged {used_bytes}; a write of 2 MiB: {outcome}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

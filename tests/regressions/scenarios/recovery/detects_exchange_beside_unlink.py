# Bug: K229
"""After the metadata copy, a file loses its second hard link, and is the target of a
RENAME_EXCHANGE from another shard. The recovery leaves its old and its new name as hard links
without a notice, so a write to the old name destroys the moved file.

--control keeps the second link.
"""

import os
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    restored, intact = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    write_file(old_path := f"{restored}/model", b"model")
    write_file(new_path := f"{intact}/release", b"previous model")
    os.link(old_path, f"{intact}/candidate")
    time.sleep(8)  # The cleaner converts the staging segments.
    cluster.check_admin("metadata copy")
    if not IS_CONTROL:
        os.unlink(f"{intact}/candidate")
    arguments = AT_FDCWD, new_path.encode(), AT_FDCWD, old_path.encode(), RENAME_EXCHANGE
    assert LIBC.renameat2(*arguments) == 0
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(cluster.check_admin("metadata recover --accept-loss"))
    cluster.start_mount()
    assert read_file(new_path) == b"model"
    write_file(old_path, b"the next run")
    if (actual := read_file(new_path)) != b"model":
        return f"a write to the old name has replaced the moved file by {actual}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

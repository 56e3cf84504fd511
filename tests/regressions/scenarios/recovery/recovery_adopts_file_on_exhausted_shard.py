# Bug: K891
"""`metadata recover` gives each inode without a name one in /lost+found-TIME, also if scattered
writes have exhausted the memory of the root's shard.

A file moves from an intact shard to a directory of shard 2, which is then recovered from its
earlier copy. --control omits the scattered writes.
"""

import glob
import os

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, RESTORED_SHARD, INTACT_SHARD, MAX_WRITE_COUNT, BATCH_LENGTH = 4, 2, 1, 500_000, 2000


def exhaust_shard(path: str) -> None:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for index in range(MAX_WRITE_COUNT):
        if (outcome := get_outcome(os.pwrite, descriptor, b"x", 2 * index)) != "ok":
            break
        if index % BATCH_LENGTH == 0:
            os.fsync(descriptor)
    os.close(descriptor)
    log(f"write {index} gave {outcome}")


def check_cluster(cluster) -> str | None:
    (mount,) = cluster.mounts
    names = create_shard_directories(mount, SHARD_COUNT)
    write_file(path := f"{mount}/{names[INTACT_SHARD]}/file", b"data")
    cluster.check_admin("metadata copy")
    os.rename(path, f"{mount}/{names[RESTORED_SHARD]}/file")
    if not IS_CONTROL:
        exhaust_shard(f"{mount}/scattered")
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


run_scenario(check_cluster, mounts=1, shards=SHARD_COUNT, settings={"shard_memory": "1MiB"})

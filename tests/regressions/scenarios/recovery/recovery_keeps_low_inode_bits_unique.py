# Bug: K892
"""The low 32 bits of inode numbers stay unique after a recovery. cpio's newc format and 32-bit
programs identify hard links by them.

--control restarts the nodes instead.
"""

import collections
import os

from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT, FILE_COUNT, RESTORED_SHARD = 8, 100, 1


def create_files(directory: str, prefix: str) -> list[str]:
    paths = [f"{directory}/{prefix}{index}" for index in range(FILE_COUNT)]
    for path in paths:
        os.mknod(path)
    return paths


def check_cluster(cluster) -> str | None:
    (mount,) = cluster.mounts
    names = create_shard_directories(mount, SHARD_COUNT)
    paths = [path for name in names.values() for path in create_files(f"{mount}/{name}", "old")]
    cluster.stop_processes(["mount-0"])
    nodes = cluster.get_status()["shards"][RESTORED_SHARD]["voters"][:3]
    if IS_CONTROL:
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
    else:
        cluster.replace_metadata_drives(nodes)
        cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    paths += create_files(f"{mount}/{names[RESTORED_SHARD]}", "new")
    numbers = collections.defaultdict(list)
    for path in paths:
        number = os.stat(path).st_ino
        numbers[number & 0xFFFF_FFFF].append(hex(number))
    if collisions := [group for group in numbers.values() if len(group) > 1]:
        return f"{len(collisions)} of {FILE_COUNT} new files repeat low bits, as in {collisions[0]}"
    return None


run_scenario(check_cluster, mounts=1, shards=SHARD_COUNT)

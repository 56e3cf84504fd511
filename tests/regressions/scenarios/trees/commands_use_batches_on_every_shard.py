# Bug: K414
"""`tree copy` and `tree remove` must not fall back to one commit at a time on any shard. The kernel
reports each such `link`, `mkdir` or `unlink` to inotify, and no change of a batch.
"""

import contextlib
import os

from harness.commands import BINARY, check_command
from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import run_scenario
from harness.shards import create_shard_directories
from harness.trees import list_differences

SHARD_COUNT = 3
IN_CREATE, IN_DELETE = 0x100, 0x200


def has_kernel_changes(directory: str, *arguments: str) -> bool:
    descriptor = LIBC.inotify_init1(os.O_NONBLOCK)
    assert LIBC.inotify_add_watch(descriptor, directory.encode(), IN_CREATE | IN_DELETE) >= 0
    check_command(BINARY, "tree", *arguments)
    with contextlib.suppress(BlockingIOError):
        return b"entry" in os.read(descriptor, 1 << 16)
    return False


def check_cluster(cluster) -> list[str]:
    os.makedirs(f"{(source := f'{cluster.scratch_directory}/source')}/entry-directory")
    for index in range(5):
        write_file(f"{source}/entry-{index}", b"data")
    violations = []
    for shard, name in create_shard_directories(cluster.mounts[0], SHARD_COUNT).items():
        directory = f"{cluster.mounts[0]}/{name}"
        if has_kernel_changes(directory, "copy", source, directory):
            violations.append(f"`tree copy` used no batch on shard {shard}")
        violations += list_differences(directory, source)
        if has_kernel_changes(directory, "remove", directory):
            violations.append(f"`tree remove` used no batch on shard {shard}")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, shards=SHARD_COUNT, drive_model="none")

# Bug: K92
"""`cpio -H newc` archives hard-linked files from directories on several shards. It needs GNU cpio.

With --control, all directories are on one shard.
"""

import os

from harness.commands import check_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 20


def check_archive(cluster):
    root_directory, directories_by_shard = cluster.mounts[0], {}
    for index in range(2000):
        os.mkdir(f"{root_directory}/{index}")
        directories_by_shard.setdefault(
            os.stat(f"{root_directory}/{index}").st_ino >> 32, str(index)
        )
        if len(directories_by_shard) == (1 if IS_CONTROL else 4):
            break
    paths = [
        f"{directory}/{index}"
        for directory in directories_by_shard.values()
        for index in range(FILE_COUNT)
    ]
    for path in paths:
        write_file(f"{root_directory}/{path}", path.encode())
        os.link(f"{root_directory}/{path}", f"{root_directory}/{path}.link")
    archive_path = f"{cluster.scratch_directory}/archive"
    check_command(f"find . | cpio -o -H newc > {archive_path}", cwd=root_directory)
    check_command(f"cpio -id < {archive_path}", cwd=cluster.scratch_directory)
    wrong_count = sum(
        read_file(f"{cluster.scratch_directory}/{path}") != path.encode() for path in paths
    )
    if wrong_count != 0:
        return (
            f"cpio exited with 0, and {wrong_count} of {len(paths)} extracted files have wrong"
            " contents"
        )


run_scenario(check_archive, mounts=1)

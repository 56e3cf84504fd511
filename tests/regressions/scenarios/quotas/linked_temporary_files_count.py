# Bug: K75
"""Files that are opened with O_TMPFILE and then linked exceed an inode quota without bound.

With --control each file is linked before the next one is opened.
"""

import errno
import os

from harness.scenario import IS_CONTROL, run_scenario

INODE_LIMIT = 5
FILE_COUNT = 200


def check_inode_limit(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota", "set", "--path", root, "--inodes", INODE_LIMIT)
    descriptor_directory, batch_length = (
        os.open("/proc/self/fd", os.O_RDONLY),
        (1 if IS_CONTROL else FILE_COUNT),
    )
    try:
        for _ in range(FILE_COUNT // batch_length):
            for descriptor in [
                os.open(root, os.O_TMPFILE | os.O_WRONLY) for _ in range(batch_length)
            ]:
                os.link(str(descriptor), f"{root}/{descriptor}", src_dir_fd=descriptor_directory)
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    used_count = cluster.get_quotas()["/team"]["used_inode_count"]
    return [f"one directory uses {used_count} inodes with a limit of {INODE_LIMIT}"] * (
        used_count > INODE_LIMIT
    )


run_scenario(check_inode_limit)

# Bug: K157
"""Outside shard 0, `file-info` prints an inode number that differs from `st_ino`, so `find -inum`
does not find the file.

--control uses a file on shard 0.
"""

import os
import re

from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard


def check_cluster(cluster):
    names = cluster.dataset.write_files({f"directory-{index}/file": 0 for index in range(1500)})
    paths = map(cluster.dataset.get_path, names)
    path = next(path for path in paths if (get_shard(path) == 0) == IS_CONTROL)
    actual = int(re.search(r"inode (\w+)", cluster.check_admin("file-info", path))[1], 0)
    if actual != (expected := os.stat(path).st_ino):
        return f"file-info prints inode {actual:#x}, but st_ino is {expected:#x}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=2)

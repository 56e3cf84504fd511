"""Placement of inodes on shards."""

import itertools
import os
import re
import time

SHARD_SHIFT = 52


def get_shard(file):
    """`file` is a path or a descriptor."""
    return (os.fstat if isinstance(file, int) else os.lstat)(file).st_ino >> SHARD_SHIFT


def create_shard_directories(parent, shard_count):
    """Create directories in `parent` until each shard has one. Return their names by shard."""
    names = {}
    for index in range(400):
        os.mkdir(f"{parent}/d{index}")
        names.setdefault(get_shard(f"{parent}/d{index}"), f"d{index}")
        if len(names) == shard_count:
            return names
        time.sleep(0.02)
    raise RuntimeError(f"400 directories reached only the shards {sorted(names)}")


def fill_shard(directory):
    """Create symbolic links in `directory` until one is placed on another shard."""
    shard = get_shard(directory)
    for index in range(10000):
        os.symlink("x" * 4000, f"{directory}/fill_{index}")
        if get_shard(f"{directory}/fill_{index}") != shard:
            return
    raise RuntimeError(f"10000 symbolic links did not fill shard {shard}")


def select_shard_quorum(cluster):
    """Return three nodes whose loss stops only one shard other than the root's, and that shard."""
    pattern = r"^(cluster map|shard \d+) +yes +([\d,]+)"
    rows = re.findall(pattern, cluster.check_admin("metadata list"), re.M)
    voters = {group: set(map(int, nodes.split(","))) for group, nodes in rows}
    for nodes in itertools.combinations(cluster.nodes, 3):
        groups = [group for group in voters if voters[group].issuperset(nodes)]
        if len(groups) == 1 and groups[0] not in ("cluster map", "shard 0"):
            return nodes, int(groups[0].split()[1])
    raise RuntimeError(f"no three nodes stop exactly one shard of {voters}")

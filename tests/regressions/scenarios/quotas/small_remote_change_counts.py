# Bug: K75
"""A shard never learns a small change of another shard's usage: false EDQUOT, and overshoot.

The change is 3 MiB under a limit of 64 MiB. With --control it is 8 MiB, above 1/16 of the headroom.
"""

import errno
import os
import time

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard

CHANGE_BYTES = (8 if IS_CONTROL else 3) * MIB
LIMIT_BYTES = 64 * MIB
IDLE_SECONDS = 5


def create_tree(cluster, name, limit_bytes):
    """Return two directories of a new quota tree that are on different shards."""
    root, directories = f"{cluster.mounts[0]}/{name}", {}
    for index in range(20_000):
        os.makedirs(path := f"{root}/{index}")
        directories.setdefault(get_shard(path), path)
        if len(directories) == 2:
            cluster.check_admin("quota", "set", "--path", root, "--bytes", limit_bytes)
            return directories.values()
    raise RuntimeError("all directories are on one shard")


def check_false_edquot(cluster):
    first, second = create_tree(cluster, "false-edquot", LIMIT_BYTES)
    for name, size_bytes in [("small", CHANGE_BYTES), ("large", 16 * MIB)]:
        write_file(f"{first}/{name}", b"x" * size_bytes)
    for name in ["large", "small"]:
        time.sleep(2)
        os.unlink(f"{first}/{name}")
    time.sleep(IDLE_SECONDS)
    with open(f"{second}/file", "wb") as file:
        try:
            os.posix_fallocate(file.fileno(), 0, LIMIT_BYTES - 2 * MIB)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            return [
                "fallocate of 62 MiB fails with EDQUOT at a usage of"
                f" {cluster.get_quotas()['/false-edquot']['used_bytes']} of 64 MiB"
            ]
    return []


def check_overshoot(cluster):
    limit_bytes = LIMIT_BYTES // 128
    first, second = create_tree(cluster, "overshoot", limit_bytes)
    write_file(f"{first}/small", b"x" * (CHANGE_BYTES // 128))
    time.sleep(IDLE_SECONDS)
    try:
        write_file(f"{second}/file", b"x" * limit_bytes)
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    used_bytes = cluster.get_quotas()["/overshoot"]["used_bytes"]
    return [
        f"{used_bytes} bytes exceed the limit of {limit_bytes} after {IDLE_SECONDS} idle seconds"
    ] * (used_bytes > limit_bytes)


run_scenario(lambda cluster: check_false_edquot(cluster) + check_overshoot(cluster))

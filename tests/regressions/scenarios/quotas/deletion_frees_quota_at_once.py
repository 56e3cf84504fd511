# Bug: K75
"""A write fails with EDQUOT right after the same process has freed enough quota on another shard.

With --control the process waits for 2 s after each deletion.
"""

import errno
import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard

DATA = b"x" * 800_000
ROUND_COUNT = 6


def check_retention(cluster):
    root, directories = f"{cluster.mounts[0]}/team", {}
    for index in range(5000):
        os.makedirs(path := f"{root}/step-{index}")
        directories.setdefault(get_shard(path), path)
        if len(directories) == 2:
            break
    cluster.check_admin("quota", "set", "--path", root, "--bytes", "1MiB")
    old_path, new_path = (f"{path}/checkpoint" for path in directories.values())
    write_file(old_path, DATA)
    error_count = 0
    for _ in range(ROUND_COUNT):
        time.sleep(2)
        os.unlink(old_path)
        time.sleep(2 if IS_CONTROL else 0)
        try:
            write_file(new_path, DATA)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            error_count += 1
            time.sleep(2)
            write_file(new_path, DATA)
        old_path, new_path = new_path, old_path
    return [f"{error_count} of {ROUND_COUNT} writes into an empty tree failed with EDQUOT"] * (
        error_count > 0
    )


run_scenario(check_retention)

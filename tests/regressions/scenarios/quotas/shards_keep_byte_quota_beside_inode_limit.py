# Bug: K720
"""Concurrent `fallocate` calls on several shards never exceed a user's byte quota.

The quota also has an inode limit, which is never reached. There is no fault.
With --control, the quota has no inode limit.
"""

import errno
import itertools
import os
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import KIB, MIB
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

FILE_BYTES, LIMIT_BYTES, DURATION_SECONDS = 128 * KIB, 2 * MIB, 40
USERS = range(1500, 1506)


def allocate_until_refusal(prefix, user):
    LIBC.setfsuid(user)
    for index in itertools.count():
        descriptor = os.open(f"{prefix}.{index}", os.O_CREAT | os.O_WRONLY)
        try:
            os.posix_fallocate(descriptor, 0, FILE_BYTES)
        except OSError as error:
            assert error.errno == errno.EDQUOT, error
            return
        finally:
            os.close(descriptor)


def repeat_race(mounts, directories, user, violations):
    """Return the number of rounds."""
    deadline = time.monotonic() + DURATION_SECONDS
    for round_count in itertools.count():
        if violations or time.monotonic() > deadline:
            return round_count
        prefixes = [
            f"{mounts[index % 3]}/{directories[index % 4]}/{user}.{index}" for index in range(6)
        ]
        for future in [start_thread(allocate_until_refusal, prefix, user) for prefix in prefixes]:
            future.result()
        paths = [
            f"{mounts[0]}/{directory}/{name}"
            for directory in directories
            for name in os.listdir(f"{mounts[0]}/{directory}")
            if name.startswith(f"{user}.")
        ]
        used_bytes = sum(os.stat(path).st_blocks * 512 for path in paths)
        # The first allotments of an unlimited inode count can cause the same excess.
        if used_bytes > LIMIT_BYTES and round_count >= 2:
            violations.append(f"user {user} has used_bytes={used_bytes}, limit={LIMIT_BYTES}")
        for path in paths:
            os.unlink(path)


def check_quota(cluster):
    directories = list(create_shard_directories(cluster.mounts[0], 4).values())
    for directory in directories:
        os.chmod(f"{cluster.mounts[0]}/{directory}", 0o777)
    inode_limit = "" if IS_CONTROL else "--inodes 60"
    for user in USERS:
        cluster.check_admin(f"quota set --user {user} --bytes {LIMIT_BYTES} {inode_limit}")
    violations = []
    futures = [
        start_thread(repeat_race, cluster.mounts, directories, user, violations) for user in USERS
    ]
    log("rounds:", sum(future.result() for future in futures))
    return violations


run_scenario(check_quota, nodes=5, mounts=3)

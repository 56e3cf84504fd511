# Bug: K75
"""Shard 2 has no leader. A tenant's creation above its quota on shard 1 waits, and after 4,096
further mutations the mount's changes of other files of shard 1 block too.

With --control the tenant stays below its quota.
"""

import os
import time

from harness.calls import Call
from harness.quota_outages import check_other_directory, start_outage
from harness.scenario import IS_CONTROL, run_scenario

WINDOW_LENGTH, THREAD_COUNT = 4096, 32


def change_attributes(path):
    os.mknod(path)
    for index in range(WINDOW_LENGTH // THREAD_COUNT):
        os.setxattr(path, "user.index", str(index).encode())


def check_isolation(cluster):
    _, other = start_outage(cluster, "100" if IS_CONTROL else "1", file_count=0, unit="inodes")
    creation = Call(os.mknod, f"{cluster.mounts[0]}/tenant/file")
    time.sleep(2)
    calls = [Call(change_attributes, f"{other}/{index}") for index in range(THREAD_COUNT)]
    deadline = time.monotonic() + 20
    for call in calls:
        call.wait_for_outcome(deadline - time.monotonic())
    return check_other_directory(other, [creation])


run_scenario(check_isolation, mounts=1)

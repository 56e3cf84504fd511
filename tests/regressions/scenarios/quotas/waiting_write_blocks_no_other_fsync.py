# Bug: K75
"""Shard 2 has no leader. A tenant on shard 1 exceeds its quota, and `fsync` then blocks for files
of shard 1 outside that quota.

With --control the tenant stays below its quota.
"""

import os
import time

from harness.calls import Call
from harness.quota_outages import check_other_directory, start_outage
from harness.scenario import IS_CONTROL, run_scenario


def check_isolation(cluster):
    descriptors, other = start_outage(cluster, "1GB" if IS_CONTROL else "1MB", file_count=8)
    for descriptor in descriptors:
        Call(os.write, descriptor, bytes(700000)).wait_for_outcome(1)
    calls = [Call(os.fsync, descriptor) for descriptor in descriptors]
    time.sleep(2)
    return check_other_directory(other, calls)


run_scenario(check_isolation, mounts=1)

# Bug: K75
"""Shard 2 has no leader. A tenant's writes above its quota on shard 1 fill the mount's buffer,
and a write to a file of shard 1 outside that quota blocks.

With --control the tenant stays below its quota.
"""

import os
import time

from harness.calls import Call
from harness.files import MIB, write_all
from harness.quota_outages import check_other_directory, start_outage
from harness.scenario import IS_CONTROL, run_scenario

# Together they exceed the quota plus the write buffer of 152 MiB.
FILE_COUNT, FILE_BYTES = 64, 8 * MIB


def check_isolation(cluster):
    descriptors, other = start_outage(cluster, "1GB" if IS_CONTROL else "100MB", FILE_COUNT)
    for descriptor in descriptors:
        os.write(descriptor, b"x")
    data = bytes(FILE_BYTES)
    calls = [Call(write_all, descriptor, data) for descriptor in descriptors]
    time.sleep(15)
    return check_other_directory(other, calls)


run_scenario(check_isolation, mounts=1)

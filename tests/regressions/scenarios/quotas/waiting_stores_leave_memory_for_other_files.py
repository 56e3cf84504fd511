# Bug: K75
"""Shard 2 has no leader, so the write-backs of a tenant's mappings wait for its quota. They
exceed the memory for stalled writes, and wait in temporary files. One outside that quota must
still end.

`--control` maps no file under the quota.
"""

import mmap
import os
import time

from harness.calls import Call
from harness.files import MIB, read_file
from harness.quota_outages import TIMEOUT_SECONDS, start_outage
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, FILE_BYTES = 0 if IS_CONTROL else 12, 8 * MIB
# They outlive the check, because an unmapping would wait for the quota.
MAPPINGS = []


def create_dirty_mapping(descriptor, data):
    os.ftruncate(descriptor, len(data))
    mapping = mmap.mmap(descriptor, len(data))
    mapping[:] = data
    return mapping


def check_isolation(cluster):
    descriptors, other = start_outage(cluster, "1MB", FILE_COUNT, access=os.O_RDWR)
    data, other_descriptor = os.urandom(FILE_BYTES), os.open(f"{other}/m", os.O_CREAT | os.O_RDWR)
    MAPPINGS.extend(create_dirty_mapping(item, data) for item in descriptors)
    for descriptor in descriptors:
        Call(os.fsync, descriptor)
    time.sleep(3)
    MAPPINGS.append(create_dirty_mapping(other_descriptor, data))
    outcome = Call(os.fsync, other_descriptor).wait_for_outcome(TIMEOUT_SECONDS)
    if outcome != "ok":
        return f"fsync outside the quota: {outcome}"
    return None if read_file(f"{other}/m") == data else "the mapped file has wrong bytes"


run_scenario(check_isolation, mounts=1, timeout=100)

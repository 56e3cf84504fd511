# Bug: K75
"""Shard 2 has no leader, so a tenant's writes wait for its quota. They exceed the memory for
stalled writes, and wait in temporary files. Brief stalls outside that quota must still end.
"""

import os

from harness.calls import Call, wait_until
from harness.files import MIB, write_all
from harness.quota_outages import TIMEOUT_SECONDS, count_waiting_threads, start_outage
from harness.scenario import run_scenario

# Each has one request of 1 MiB in the mount, which keeps 64 MiB of them in memory.
FILE_COUNT = 96


def write_through_cache(path, flags):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR | flags)
    write_all(descriptor, bytes(MIB))
    os.close(descriptor)


def check_isolation(cluster):
    descriptors, other = start_outage(cluster, "1MB", FILE_COUNT)
    data = bytes(8 * MIB)
    for descriptor in descriptors:
        Call(write_all, descriptor, data)
    assert wait_until(lambda: count_waiting_threads() == FILE_COUNT, TIMEOUT_SECONDS, interval=2)
    calls = [Call(write_through_cache, f"{other}/{flags}", flags) for flags in (0, os.O_APPEND)]
    outcomes = [call.wait_for_outcome(TIMEOUT_SECONDS) for call in calls]
    return None if outcomes == ["ok", "ok"] else f"files outside the quota: {outcomes}"


run_scenario(check_isolation, mounts=1)

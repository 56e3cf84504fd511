# Bug: K75
"""Shard 2 has no leader, so a tenant's large appends wait for its quota. Together they exceed
the memory for whole appends. A large append outside that quota must still end.

`--control` starts no append under the quota.
"""

import fcntl
import os
import time

from harness.calls import Call, wait_until
from harness.files import MIB, read_file
from harness.quota_outages import TIMEOUT_SECONDS, count_waiting_threads, start_outage
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, RECORD_BYTES = 0 if IS_CONTROL else 10, 8 * MIB


def check_isolation(cluster):
    descriptors, other = start_outage(cluster, "1MB", FILE_COUNT)
    data = os.urandom(RECORD_BYTES)
    for descriptor in descriptors:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        Call(os.write, descriptor, data)
    time.sleep(3)
    assert wait_until(lambda: count_waiting_threads() == FILE_COUNT, TIMEOUT_SECONDS, interval=2)
    descriptor = os.open(f"{other}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    outcome = Call(os.write, descriptor, data).wait_for_outcome(TIMEOUT_SECONDS)
    if outcome != "ok":
        return f"an append outside the quota: {outcome}"
    return None if read_file(f"{other}/log") == data else "the append has wrong bytes"


run_scenario(check_isolation, mounts=1)

# Bug: K39
"""After a restart of all nodes, a write is dropped because of another mount's earlier truncation.

The control truncates on the writer's mount.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"A" * 100


def test_write_after_truncation(cluster):
    violations = []
    for index, outage_seconds in enumerate((0, 0, 6)):
        paths = [f"{mount}/file{index}" for mount in cluster.mounts]
        write_file(paths[0], bytes(1000))
        writer = os.open(paths[0], os.O_WRONLY)
        os.truncate(paths[0 if IS_CONTROL else 1], 0)
        time.sleep(2)
        os.pwrite(writer, RECORD, 0)
        write_time = time.monotonic()
        cluster.kill_nodes(cluster.nodes)
        time.sleep(outage_seconds)
        cluster.start_nodes(cluster.nodes)
        outcome = get_outcome(os.fsync, writer)
        delay, actual = time.monotonic() - write_time, read_file(paths[1])
        get_outcome(os.close, writer)
        if outcome != "ok" or actual != RECORD:
            violations.append(f"fsync returned {outcome} after {delay:.1f} s, size={len(actual)}")
    return violations


run_scenario(test_write_after_truncation, nodes=5)

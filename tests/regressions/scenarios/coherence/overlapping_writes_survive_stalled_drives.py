# Bug: K273
"""Two mounts write and fsync overlapping ranges while the data drives stall for 8 s. Both stay in
contact with the shard, but the second commit fails with ESTALE and drops all of its bytes.

With --control, the drives stall for 2 s.
"""

import os
import time

from harness.calls import Call
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

STALL_MS = 2000 if IS_CONTROL else 8000


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    write_file(paths[0], b"...")
    descriptors, calls = [os.open(path, os.O_WRONLY) for path in paths[:2]], []
    for node in cluster.nodes:
        cluster.inject_fault(node, 0, f"stall:{STALL_MS}")
    for offset, data in enumerate((b"aa", b"bb")):
        os.pwrite(descriptors[offset], data, offset)
        calls.append(Call(os.fsync, descriptors[offset]))
        time.sleep(0.3)
    outcomes = [call.wait_for_outcome(60) for call in calls]
    if (outcomes, actual := read_file(paths[2])) != (["ok", "ok"], b"abb"):
        return f"fsync returned {outcomes}, and the file has {actual}, expected b'abb'"


run_scenario(check_cluster, nodes=5, mounts=3, drives_per_node=1, shards=1)

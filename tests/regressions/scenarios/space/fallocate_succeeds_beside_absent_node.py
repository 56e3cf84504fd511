# Possible violation: fallocate of \d+ available bytes gave ENOSPC
# Bug: K852
"""With one of twelve nodes down at 79%, `fallocate` of 60% of the available bytes does not fail.

--control kills no node.
"""

import os
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

NODE, FILE_BYTES = 3, MIB


def check_reservation(cluster):
    mount, capacity_bytes = cluster.mounts[0], cluster.get_status()["capacity_bytes"]
    names = cluster.dataset.write_tree("data", int(0.92 * capacity_bytes / FILE_BYTES), FILE_BYTES)
    for name in names[::7]:
        os.unlink(cluster.dataset.get_path(name))
    if not IS_CONTROL:
        cluster.kill_nodes([NODE])
        assert wait_until(lambda: "is down" in cluster.format_status(), 30)
    time.sleep(8)
    status = cluster.get_status()
    length_bytes = status["available_bytes"] * 3 // 5
    descriptor = os.open(f"{mount}/reserved", os.O_CREAT | os.O_WRONLY)
    call = Call(os.posix_fallocate, descriptor, 0, length_bytes)
    outcome = call.wait_for_outcome(10)
    log(f"{outcome} at {status['live_bytes'] / capacity_bytes:.0%}")
    if outcome == "pending" and not IS_CONTROL:
        cluster.start_node(NODE)
        outcome = call.wait_for_outcome(60)
    if outcome != "ok":
        return f"fallocate of {length_bytes} available bytes gave {outcome}"


run_scenario(check_reservation, shards=1, mounts=1, drive_size="48MiB", drive_model="none")

# Possible violation: ^writing reserved file \d+ of \d+ is pending$
# Bug: K415
"""Bytes that `fallocate` reserves while two nodes are down can be written without those nodes.

--control kills no node.
"""

import itertools
import os
import time

from harness.calls import Call, wait_until
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

NODES, FILE_BYTES, CALL_TIMEOUT = [3, 4], 16 * MIB, 75


def reserve_file(path):
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_BYTES)


def check_reservations(cluster):
    mount = cluster.mounts[0]
    if not IS_CONTROL:
        cluster.kill_nodes(NODES)
        assert wait_until(lambda: cluster.format_status().count("is down") == len(NODES), 30)
    time.sleep(3)
    for file_count in itertools.count():
        if Call(reserve_file, f"{mount}/{file_count}").wait_for_outcome(10) != "ok":
            break
    log(f"reserved {file_count * FILE_BYTES} bytes")
    for index in range(file_count):
        outcome = Call(write_file, f"{mount}/{index}", b"x" * FILE_BYTES, 0).wait_for_outcome(
            CALL_TIMEOUT
        )
        if outcome != "ok":
            log(cluster.format_status())
            return f"writing reserved file {index + 1} of {file_count} is {outcome}"


run_scenario(check_reservations, shards=1, mounts=1, drive_size="32MiB", drive_model="none")

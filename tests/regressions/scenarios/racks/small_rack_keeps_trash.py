# Bug: K32
"""15 nodes are in one rack, and one in a second. At half of the capacity, writes destroy the trash
although over 40% of the zones are empty.

With --control all nodes are in one rack.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_trash(cluster):
    dataset = cluster.dataset
    dataset.write_tree("corpus", cluster.get_status()["capacity_bytes"] // (10 * MIB), 4 * MIB)
    sizes = dataset.write_files({f"removed/{index}": 4 * MIB for index in range(40)})
    for name in sizes:
        os.unlink(dataset.get_path(name))
    time.sleep(3)
    dataset.write_tree("new", 40, 4 * MIB)
    time.sleep(5)
    log("empty zones of 2,016:", cluster.get_status()["empty_zone_count"])
    log(cluster.run_admin("trash restore", dataset.get_path("removed"))[1][-300:])
    bad_files = dataset.find_bad_files(sizes)
    return bad_files and f"{len(bad_files)} of {len(sizes)} removed files cannot be restored"


run_scenario(check_trash, nodes=16, racks=[0] * 15 + [int(not IS_CONTROL)], drive_size="64MiB")

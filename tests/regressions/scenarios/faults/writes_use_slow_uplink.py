# Bug: K83
"""One mount's uplink is limited to 50 Mbit/s with a queue of 40 ms. Its write of 64 MiB needs 13 s
at that rate, but does not end within 100 s, and another mount's writes stall. The control has 10
Gbit/s.
"""

import concurrent.futures
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

RATE_MBIT, FILE_BYTES, TIMEOUT = 10_000 if IS_CONTROL else 50, 64 * MIB, 100


def check_cluster(cluster):
    data, durations = os.urandom(FILE_BYTES), [0]
    cluster.network.limit_link("mount-0", "uplink", RATE_MBIT)
    start_bytes, future = (
        cluster.network.count_link_bytes(),
        start_thread(get_outcome, write_file, f"{cluster.mounts[0]}/checkpoint", data),
    )

    def write_on_other_mount():
        while not future.done():
            start_time = time.monotonic()
            write_file(f"{cluster.mounts[1]}/other", data[: 4 * MIB])
            durations.append(time.monotonic() - start_time)
            time.sleep(2)

    start_thread(write_on_other_mount)
    outcome = (
        "still waiting" if concurrent.futures.wait([future], TIMEOUT).not_done else future.result()
    )
    description = (
        f"the write of 64 MiB is {outcome}:"
        f" {(cluster.network.count_link_bytes() - start_bytes) // MIB} MiB sent,"
        f" {os.stat(f'{cluster.mounts[1]}/checkpoint').st_size // MIB} MiB committed; the other"
        f" mount's slowest write of 4 MiB took {max(durations):.1f} s"
    )
    log(description, f"(load average {os.getloadavg()[0]:.0f})")
    return description if outcome != "ok" or max(durations) > 10 else None


run_scenario(check_cluster, drive_size="2GiB", zone_size="16MiB", scale=1, has_network_faults=True)

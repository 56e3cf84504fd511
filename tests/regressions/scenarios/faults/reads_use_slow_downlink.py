# Bug: K83
"""One mount's downlink is limited to 100 Mbit/s with a queue of 40 ms; the zones have the default
256 MiB. Four sequential readers get under a quarter of the bytes that the link carries in 120 s.
The control has 10 Gbit/s.
"""

import concurrent.futures
import os

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

RATE_MBIT, FILE_BYTES, READER_COUNT, TIMEOUT = 10_000 if IS_CONTROL else 100, 200 * MIB, 4, 120


def check_cluster(cluster):
    data, read_bytes = os.urandom(MIB) * (FILE_BYTES // MIB), [0] * READER_COUNT
    for index in range(READER_COUNT):
        write_file(f"{cluster.mounts[1]}/{index}", data)
    cluster.network.limit_link("mount-0", "downlink", RATE_MBIT)

    def read_sequentially(index):
        descriptor = os.open(f"{cluster.mounts[0]}/{index}", os.O_RDONLY)
        while part := os.read(descriptor, MIB):
            read_bytes[index] += len(part)

    start_bytes, futures = (
        cluster.network.count_link_bytes(),
        [start_thread(get_outcome, read_sequentially, index) for index in range(READER_COUNT)],
    )
    concurrent.futures.wait(futures, TIMEOUT)
    link_bytes, outcomes = (
        cluster.network.count_link_bytes() - start_bytes,
        [future.result() if future.done() else "waiting" for future in futures],
    )
    description = (
        f"the link carried {link_bytes // MIB} MiB, and the readers got"
        f" {[count // MIB for count in read_bytes]} MiB: {outcomes}"
    )
    log(description, f"(load average {os.getloadavg()[0]:.0f})")
    return (
        description
        if 4 * sum(read_bytes) < link_bytes or set(outcomes) - {"ok", "waiting"}
        else None
    )


run_scenario(
    check_cluster, drive_size="32GiB", zone_size="256MiB", scale=1, has_network_faults=True
)

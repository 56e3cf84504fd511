# Bug: K281
"""Without any quota or lock, each small overwrite waits 1 s for a quota poll during an outage, if
the writer alternates between files. With --control, the nodes keep running.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, ROUND_COUNT = 4, 3
MAX_DURATION_SECONDS = 5


def check_cluster(cluster):
    paths = [f"{cluster.mounts[0]}/state-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"A" * 100)
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    for descriptor in descriptors:
        os.pwrite(descriptor, b"B", 0)
        os.fsync(descriptor)
    if not IS_CONTROL:
        cluster.kill_nodes(cluster.nodes)
    time.sleep(6)
    start_time = time.monotonic()
    for descriptor in descriptors * ROUND_COUNT:
        os.pwrite(descriptor, b"C", 0)
    duration_seconds = time.monotonic() - start_time
    if not IS_CONTROL:
        cluster.start_nodes(cluster.nodes)
    for descriptor in descriptors:
        os.close(descriptor)
    message = f"{FILE_COUNT * ROUND_COUNT} buffered writes took {duration_seconds:.3f} s"
    print(message)
    if duration_seconds > MAX_DURATION_SECONDS:
        return message


run_scenario(check_cluster, nodes=5, mounts=1)

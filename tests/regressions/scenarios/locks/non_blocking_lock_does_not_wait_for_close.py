# Bug: K604
"""`F_SETLK` of a free byte returns promptly while another thread's `close` waits for its commit.

The data drives stall for 6 s. The control omits the `close`.
"""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import Call, get_outcome
from harness.files import KIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

MAX_SECONDS = 2


def check_cluster(cluster) -> str | None:
    write_file(path := f"{cluster.mounts[0]}/file", b"." * 100)
    writer, locker = (os.open(path, os.O_RDWR) for _ in range(2))
    with ThreadPoolExecutor(10) as executor:
        for node in cluster.nodes:
            for drive in (0, 1):
                executor.submit(cluster.inject_fault, node, drive, "stall:6000")
    os.write(writer, b"x" * 64 * KIB)
    if not IS_CONTROL:
        Call(os.close, writer)
    time.sleep(0.3)
    start_time = time.monotonic()
    outcome = get_outcome(fcntl.lockf, locker, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 50)
    if (seconds := time.monotonic() - start_time) > MAX_SECONDS:
        return f"F_SETLK returned {outcome} after {seconds:.1f} s"
    return None


run_scenario(check_cluster, nodes=5)

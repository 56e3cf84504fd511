# Bug: K184
"""One mount has a buffered write. Another then sets a time of under 1 s ago, as `touch -r` does
with a new file. The leader takes it for the current time and does not delay it, so the commit
undoes it.

With --control, that time is 2 s older.
"""

import os
import time

from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 30
AGE_NS = 2_500_000_000 if IS_CONTROL else 500_000_000


def check_cluster(cluster):
    errors_ms = []
    for index in range(ROUND_COUNT):
        path, other_path = (f"{mount}/{index}" for mount in cluster.mounts)
        writer = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.stat(other_path)
        os.write(writer, b"data")
        expected_ns = time.time_ns() - AGE_NS
        os.utime(other_path, ns=(expected_ns, expected_ns))
        time.sleep(1)
        os.close(writer)
        # The commit advances the time by 1 ns.
        if (error_ns := os.stat(other_path).st_mtime_ns - expected_ns) not in (0, 1):
            errors_ms.append(round(error_ns / 1e6))
    if errors_ms:
        return f"the commit undid {len(errors_ms)} of {ROUND_COUNT} times, by {errors_ms} ms"


run_scenario(check_cluster, nodes=5)

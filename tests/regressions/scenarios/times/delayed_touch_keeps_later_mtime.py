# Bug: K205
"""One mount runs `touch`, and another writes and syncs the file 10 ms later. The leader delays the
`touch`, whose older time then replaces that of the write. So `st_mtime` moves backwards.

With --control, the write follows the return of `touch`.
"""

import os
import time

from harness.calls import start_thread
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, WRITE_DELAY_SECONDS = 20, 0.01


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    writer, other = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in (path, other_path))
    decreases_ms = []
    for _ in range(ROUND_COUNT):
        touch = start_thread(os.utime, other)
        if IS_CONTROL:
            touch.result()
        time.sleep(WRITE_DELAY_SECONDS)
        os.write(writer, b"data")
        os.fsync(writer)
        write_time_ns = os.fstat(writer).st_mtime_ns
        touch.result()
        if (decrease_ns := write_time_ns - os.fstat(writer).st_mtime_ns) > 0:
            decreases_ms.append(round(decrease_ns / 1e6, 1))
    if decreases_ms:
        return f"st_mtime fell in {len(decreases_ms)} of {ROUND_COUNT} rounds, by {decreases_ms} ms"


run_scenario(check_cluster, nodes=5)

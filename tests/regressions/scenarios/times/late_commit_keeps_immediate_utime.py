# Bug: K184
"""One mount writes a file, and another sets its modification time at once. The writer then pauses
for 50 s. The allowance for clock drift hides the order, so its commit replaces that time.

With --control, 1 s separates the two calls.
"""

import os
import signal
import time

from harness.scenario import IS_CONTROL, run_scenario

EXPLICIT_TIME_SECONDS, PAUSE_SECONDS = 5, 50


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    writer, other = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in (path, other_path))
    os.write(writer, b"data")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(IS_CONTROL)
    os.utime(other, (EXPLICIT_TIME_SECONDS, EXPLICIT_TIME_SECONDS))
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal("mount-0", signal.SIGCONT)
    os.close(writer)
    if (actual_seconds := int(os.stat(other_path).st_mtime)) != EXPLICIT_TIME_SECONDS:
        return f"st_mtime is {actual_seconds}, expected {EXPLICIT_TIME_SECONDS}"


run_scenario(check_cluster, nodes=5)

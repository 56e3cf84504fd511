# Bug: K184
"""One mount writes a file, and another sets its modification time at once. The write stays buffered
for 2 s, and its commit replaces that time, on a healthy cluster.

With --control, 50 ms separate the two calls.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, EXPLICIT_TIME_SECONDS = 20, 5


def check_cluster(cluster):
    descriptors = []
    for index in range(FILE_COUNT):
        path, other_path = (f"{mount}/file{index}" for mount in cluster.mounts)
        write_file(path, b"")
        descriptors.append((os.open(path, os.O_WRONLY), os.open(other_path, os.O_RDONLY)))
    for writer, other in descriptors:
        os.write(writer, b"x")
        time.sleep(0.05 * IS_CONTROL)
        os.utime(other, (EXPLICIT_TIME_SECONDS, EXPLICIT_TIME_SECONDS))
    time.sleep(3)
    for writer, _ in descriptors:
        os.close(writer)
    times = [os.stat(f"{cluster.mounts[1]}/file{index}").st_mtime for index in range(FILE_COUNT)]
    if count := sum(int(seconds) != EXPLICIT_TIME_SECONDS for seconds in times):
        return f"{count} of {FILE_COUNT} files have lost the time of the later utime"


run_scenario(check_cluster, timeout=60, nodes=5)

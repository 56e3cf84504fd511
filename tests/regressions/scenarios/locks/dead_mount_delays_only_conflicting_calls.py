# Bug: K680
"""A truncation that waits for a dead mount delays no rename of another file.

With --control, the mount dies too, but nothing truncates its file.
"""

import os
import time

from harness.calls import Call, start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT, DURATION_SECONDS, MAX_CALL_SECONDS = 8, 25, 5


def rename_file(directory, deadline):
    """Return the number of renames, and the duration of the longest."""
    paths, count, max_seconds = [f"{directory}/first", f"{directory}/second"], 0, 0
    write_file(paths[0], b"")
    while (start_time := time.monotonic()) < deadline:
        os.rename(paths[count % 2], paths[1 - count % 2])
        count, max_seconds = count + 1, max(max_seconds, time.monotonic() - start_time)
    return count, max_seconds


def check_renames(cluster):
    local, remote = cluster.mounts
    directories = [f"{local}/directory-{index}" for index in range(THREAD_COUNT)]
    for directory in directories:
        os.mkdir(directory)
    os.write(os.open(f"{remote}/log", os.O_CREAT | os.O_WRONLY), b"line\n")
    cluster.kill_process("mount-1")
    if not IS_CONTROL:
        Call(os.open, f"{local}/log", os.O_WRONLY | os.O_TRUNC)
    time.sleep(0.2)
    deadline = time.monotonic() + DURATION_SECONDS
    futures = [start_thread(rename_file, directory, deadline) for directory in directories]
    counts, durations = zip(*(future.result() for future in futures), strict=True)
    log(f"{sum(counts)} renames; the longest took {max(durations):.2f} s")
    if max(durations) > MAX_CALL_SECONDS:
        return f"a rename of an unrelated file took {max(durations):.1f} s"


run_scenario(check_renames, shards=1)

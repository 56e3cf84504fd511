# Bug: K334
"""One team closes three small temporary files a second, far below its quota. Eight processes of
another team create files in one directory at their inode limit, and a ninth deletes a file there.
Each refusal holds the kernel's lock of the directory for 2 s, so the calls wait for each other.

With --control, the first team writes no temporary files.
"""

import os
import tempfile
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT, MAX_SECONDS = 8, 5


def write_temporary_files(directory):
    while not IS_CONTROL:
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(b"data")
        time.sleep(0.3)


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return get_outcome(function, *arguments), round(time.monotonic() - start_time, 2)


def check_cluster(cluster):
    full, other = (f"{cluster.mounts[0]}/{name}" for name in ("full", "other"))
    for path, limit in ((full, "--inodes 2"), (other, "--bytes 100MiB")):
        os.mkdir(path)
        cluster.check_admin(f"quota set --path {path} {limit}")
    write_file(f"{full}/old", b"data")
    start_thread(write_temporary_files, f"{cluster.mounts[1]}/other")
    time.sleep(2)
    paths = [f"{full}/{index}" for index in range(THREAD_COUNT)]
    futures = [start_thread(measure_call, write_file, path, b"") for path in paths]
    time.sleep(0.5)
    outcome, seconds = measure_call(os.unlink, f"{full}/old")
    log(f"unlink: {seconds} s; creations: {[future.result(60) for future in futures]}")
    return f"unlink returned {outcome} after {seconds} s" if seconds > MAX_SECONDS else None


run_scenario(check_cluster, nodes=5)

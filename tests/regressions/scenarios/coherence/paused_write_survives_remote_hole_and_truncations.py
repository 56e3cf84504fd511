# Bug: K260
"""A paused mount has a buffered write. A second mount punches a hole elsewhere in that file, and
then truncates other files until the shard evicts its range. The write is dropped with ESTALE.

With --control, the other files are truncated half as often.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.calls import get_outcome
from harness.commands import check_success
from harness.files import write_file
from harness.forgotten_changes import run_forgotten_change
from harness.scenario import IS_CONTROL, run_scenario

# A shard stores 65,536 removed ranges.
FILE_COUNT, TRUNCATION_COUNT = 64, 512 if IS_CONTROL else 1024


def truncate_file(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(TRUNCATION_COUNT):
        os.ftruncate(descriptor, 1)
    os.close(descriptor)


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)

    def remove_ranges():
        command = f"fallocate --punch-hole --length 2 {other_path}"
        check_success(cluster.launcher.run_command(command))
        with ThreadPoolExecutor(FILE_COUNT) as pool:
            list(pool.map(truncate_file, (f"{other_path}{index}" for index in range(FILE_COUNT))))

    write_file(path, b"ooooo")
    os.pwrite(descriptor := os.open(path, os.O_WRONLY), b"aa", 3)
    run_forgotten_change(cluster, remove_ranges, is_forgotten=True)
    if (outcome := get_outcome(os.fsync, descriptor)) != "ok":
        return f"fsync returned {outcome}"


run_scenario(check_cluster, nodes=5, shards=1)

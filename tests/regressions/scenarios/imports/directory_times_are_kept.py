# Bug: K59
"""`import` sets a directory's times before its empty subdirectories exist, and exits with 0.

With --control each leaf directory has a file.
"""

import os

from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

MODIFICATION_TIME = 1_600_000_000
PARENT_COUNT = 20


def check_directory_times(cluster):
    source = f"{cluster.scratch_directory}/source"
    for index in range(PARENT_COUNT):
        os.makedirs(leaf := f"{source}/run-{index}/output/checkpoints/staging")
        if IS_CONTROL:
            write_file(f"{leaf}/file", b"data")
    for path, _, _ in os.walk(source):
        os.utime(path, (MODIFICATION_TIME, MODIFICATION_TIME))
    check_success(cluster.run_import(source, "/dataset"))
    times = [os.stat(path).st_mtime for path, _, _ in os.walk(f"{cluster.mounts[0]}/dataset")]
    wrong_count = sum(time != MODIFICATION_TIME for time in times)
    return [f"{wrong_count} of {len(times)} directories have the time of the import"] * (
        wrong_count > 0
    )


run_scenario(check_directory_times)

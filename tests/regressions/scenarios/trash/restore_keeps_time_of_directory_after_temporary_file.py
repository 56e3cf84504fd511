# Expected violation: the restored directory is \d+ ms older than at its removal
# Bug: K642
"""A restored directory has its former time, also if a temporary file's removal has set that time.

The job has saved that file twice, so the restore omits it. In the control, the job then changes the
directory again.
"""

import os
import time

from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster) -> str | None:
    os.mkdir(directory := f"{cluster.mounts[0]}/step")
    write_file(f"{directory}/model", b"data")
    for _ in range(2):
        write_file(f"{directory}/model.tmp", b"data")
        time.sleep(0.2)
        os.unlink(f"{directory}/model.tmp")
    if IS_CONTROL:
        write_file(f"{directory}/index", b"data")
    os.listdir(other_directory := f"{cluster.mounts[1]}/step")
    expected_ns = os.stat(other_directory).st_mtime_ns
    check_command("rm", "-r", directory)
    print(cluster.run_admin("trash restore", directory))
    os.listdir(other_directory)
    if difference_ms := (expected_ns - os.stat(other_directory).st_mtime_ns) // 1_000_000:
        return f"the restored directory is {difference_ms} ms older than at its removal"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

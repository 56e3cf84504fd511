# Bug: K642
"""A restored directory has its last time before the deletion, also after a job's temporary file.

A job removes `model.tmp` in its normal work, and then adds files. The restore leaves out the
temporary file, whose removal must not supply the directory's time. The control never creates it.
"""

import os
import time

from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster) -> str | None:
    os.mkdir(directory := f"{cluster.mounts[0]}/step")
    write_file(f"{directory}/model", b"data")
    if not IS_CONTROL:
        write_file(f"{directory}/model.tmp", b"data")
        os.unlink(f"{directory}/model.tmp")
    time.sleep(5)
    write_file(f"{directory}/index", b"data")
    os.listdir(directory)
    expected = os.stat(directory).st_mtime
    check_command("rm", "-r", directory)
    print(cluster.run_admin("trash restore", directory))
    os.listdir(directory := f"{cluster.mounts[1]}/step")
    if (actual := os.stat(directory).st_mtime) != expected:
        return (
            f"the restored directory's mtime is {expected - actual:.1f} s before the expected one"
        )
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

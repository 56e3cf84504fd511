# Bug: K642
"""A restored directory has its former time, also if the restore first leaves out one of its files.

That file was saved twice, so the first `trash restore` omits it and advises `--all`. The control
passes `--all` at once.
"""

import os

from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

EXPECTED_TIME = 1_700_000_000


def check_cluster(cluster) -> str | None:
    os.mkdir(directory := f"{cluster.mounts[0]}/step")
    write_file(f"{directory}/model", b"data")
    for _ in range(2):
        write_file(f"{directory}/new", b"data")
        os.rename(f"{directory}/new", f"{directory}/index")
    os.utime(directory, (EXPECTED_TIME,) * 2)
    check_command("rm", "-r", f"{directory}/index", directory)
    print(cluster.run_admin("trash restore", "--all" * IS_CONTROL, directory))
    os.listdir(directory := f"{cluster.mounts[1]}/step")
    if (actual := os.stat(directory).st_mtime) != EXPECTED_TIME:
        return f"the restored directory has the mtime {actual}, expected {EXPECTED_TIME}"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

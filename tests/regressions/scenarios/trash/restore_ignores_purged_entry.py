# Bug: K336
"""`trash restore` says that an earlier deletion stays in the trash, although it was purged.

With --control, there is no earlier deletion.
"""

import os
import time

from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

MAX_DELETION_PAUSE_SECONDS = 60


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/directory")
    for name in ("earlier", "later"):
        write_file(f"{directory}/{name}", b"data")
    if not IS_CONTROL:
        os.unlink(f"{directory}/earlier")
    cluster.check_admin("trash purge")
    time.sleep(MAX_DELETION_PAUSE_SECONDS + 5)
    check_command("rm", "-r", directory)
    output = cluster.check_admin(f"trash restore {directory}")
    return output if "stay in the trash" in output else None


run_scenario(check_cluster, nodes=5, mounts=1, shards=1)

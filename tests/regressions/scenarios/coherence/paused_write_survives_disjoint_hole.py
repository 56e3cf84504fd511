# Bug: K260
"""A paused mount has a buffered write. A second mount punches a hole elsewhere in that file, and
their shard forgets that. The first mount then drops its write with ESTALE.

With --control, the shard remembers the change.
"""

import os

from harness.calls import get_outcome
from harness.commands import check_success
from harness.files import write_file
from harness.forgotten_changes import run_forgotten_change
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)

    def punch_hole():
        command = f"fallocate --punch-hole --length 2 {other_path}"
        check_success(cluster.launcher.run_command(command))

    write_file(path, b"ooooo")
    os.pwrite(descriptor := os.open(path, os.O_WRONLY), b"aa", 3)
    run_forgotten_change(cluster, punch_hole, not IS_CONTROL)
    if (outcome := get_outcome(os.fsync, descriptor)) != "ok":
        return f"fsync returned {outcome}"


run_scenario(check_cluster, nodes=5, shards=1)

# Bug: K73
"""A thread that has seen a file under its old name opens the new name with O_PATH, after another
mount's rename. The descriptor cannot be reopened or linked: ESTALE. The control does not look the
old name up.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount, remote_mount = cluster.mounts
    write_file(f"{remote_mount}/checkpoint.tmp", b"weights")
    if not IS_CONTROL:
        os.stat(f"{mount}/checkpoint.tmp")
    os.rename(f"{remote_mount}/checkpoint.tmp", f"{remote_mount}/checkpoint")
    time.sleep(2)
    descriptor = os.open(f"{mount}/checkpoint", os.O_PATH)
    path, directory = f"/proc/self/fd/{descriptor}", os.open(mount, os.O_RDONLY)
    outcomes = {
        "open": get_outcome(read_file, path),
        "second open": get_outcome(read_file, path),
        "truncate": get_outcome(os.truncate, path, 7),
        "linkat": get_outcome(os.link, path, "link", dst_dir_fd=directory, follow_symlinks=True),
    }
    if set(outcomes.values()) != {"ok"}:
        return f"calls on a file that exists and was not changed since its O_PATH open: {outcomes}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

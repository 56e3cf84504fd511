# Bug: K60
"""`trash restore DIR` exits with 0 although it omits every file below a subdirectory name that
exists again.

After `rm -rf run/*` a job repeats `mkdir -p run/checkpoints`. With --control it does not.
"""

import os
import shutil

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

NAMES = ["logs/train.log"] + [f"checkpoints/step-{index}" for index in range(10)]


def check_restore(cluster):
    root = f"{cluster.mounts[0]}/run"
    for name in NAMES:
        os.makedirs(os.path.dirname(f"{root}/{name}"), exist_ok=True)
        write_file(f"{root}/{name}", name.encode())
    for name in os.listdir(root):
        shutil.rmtree(f"{root}/{name}")
    if not IS_CONTROL:
        os.mkdir(f"{root}/checkpoints")
    exit_status, output = cluster.run_admin("trash", "restore", root)
    print(f"exit status {exit_status}: {output}")
    missing_names = [name for name in NAMES if not os.path.exists(f"{root}/{name}")]
    if missing_names and "checkpoints" not in output:
        print(cluster.run_admin("trash", "restore", f"{root}/{missing_names[0]}"))
        print(cluster.run_admin("trash", "restore", root))
        return [
            f"{len(missing_names)} of {len(NAMES)} files are neither restored nor named; exit"
            f" status {exit_status}"
        ]
    return []


run_scenario(check_restore)

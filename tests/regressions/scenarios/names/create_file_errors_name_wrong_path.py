# Bug: K648
"""An error of `create_file` must name the file or its directory, not "." or a descriptor.

The control uses `open(path, "wb")`.
"""

import os
import sys
from pathlib import Path

import harness
from harness.commands import check_success
from harness.scenario import IS_CONTROL, run_scenario

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs


def check_cluster(cluster):
    mount, violations = cluster.mounts[0], []
    for name in "sealed", "limited", "plain":
        os.mkdir(f"{mount}/{name}")
    check_success(cluster.run_binary("tree", "seal", f"{mount}/sealed"))
    cluster.check_admin("quota set --inodes 1 --path", f"{mount}/limited")
    for directory, name in [("sealed", "a.pt"), ("limited", "a.pt"), ("plain", "a" * 256)]:
        path = f"{mount}/{directory}/{name}"
        try:
            with open(path, "wb") if IS_CONTROL else shinglefs.create_file(path):
                pass
        except OSError as error:
            if directory not in str(error):
                violations.append(f"the error for a file in {directory!r} is: {error}")
        else:
            raise AssertionError(f"the creation of {path} succeeded")
    return violations


run_scenario(check_cluster, nodes=5, drive_model="none")

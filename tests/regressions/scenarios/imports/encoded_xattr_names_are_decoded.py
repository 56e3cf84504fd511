# Bug: K56
"""`import` stores the percent-encoded names that tar writes for extended attributes, and exits with
0.

With --control the names need no encoding.
"""

import os

from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

NAMES = ["user.split_train", "user.top1"] if IS_CONTROL else ["user.split=train", "user.top1%"]


def check_xattr_names(cluster):
    os.mkdir(source := f"{cluster.scratch_directory}/source")
    write_file(f"{source}/file", b"data")
    for name in NAMES:
        os.setxattr(f"{source}/file", name, b"value")
    check_command("tar", "--xattrs", "-cf", f"{source}.tar", "-C", source, ".")
    exit_status, _ = cluster.run_import(f"{source}.tar", "/dataset")
    if (
        exit_status == 0
        and (actual := sorted(os.listxattr(f"{cluster.mounts[0]}/dataset/file"))) != NAMES
    ):
        return [f"the attributes are {actual}, expected {NAMES}"]
    return []


run_scenario(check_xattr_names)

# Bug: K58
"""`import` links a tar hard link to a later member of its target's name, and exits with 0.

The archive has `labels`, a tree of directories, and a hard link to `labels` inside that tree.
`tar --append` then adds a new `labels`. With --control that member is not appended.
"""

import os

from harness.commands import check_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DIRECTORY_COUNT = 5000
LINK_PATH = "snapshots/2026/12/31/train/images/v1/meta/labels"
RUN_COUNT = 8


def check_hard_link(cluster):
    source, reference = (f"{cluster.scratch_directory}/{name}" for name in ("source", "reference"))
    os.mkdir(reference)
    os.makedirs(os.path.dirname(f"{source}/{LINK_PATH}"))
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{source}/samples/{index:04}")
    write_file(f"{source}/labels", b"first version")
    os.link(f"{source}/labels", f"{source}/{LINK_PATH}")
    check_command("tar", "--sort=name", "-cf", f"{source}.tar", "-C", source, ".")
    if not IS_CONTROL:
        os.unlink(f"{source}/labels")
        write_file(f"{source}/labels", b"the second version")
        check_command("tar", "--append", "-f", f"{source}.tar", "-C", source, "./labels")
    check_command("tar", "-xf", f"{source}.tar", "-C", reference)
    expected, violations = read_file(f"{reference}/{LINK_PATH}"), []
    for index in range(RUN_COUNT):
        exit_status, _ = cluster.run_import(f"{source}.tar", f"/run-{index}")
        if (
            exit_status == 0
            and (actual := read_file(f"{cluster.mounts[0]}/run-{index}/{LINK_PATH}")) != expected
        ):
            violations.append(f"run {index}: the link has {actual}, expected {expected}")
    return violations


run_scenario(check_hard_link, metadata_drive_size="256MiB")

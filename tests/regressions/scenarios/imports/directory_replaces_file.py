# Bug: K59
"""`import` never replaces a symbolic link or a file by a directory.

With --control the first version lacks that name.
"""

import os

from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_replacement(cluster):
    first, second = (f"{cluster.scratch_directory}/version-{version}" for version in (1, 2))
    os.mkdir(first)
    if not IS_CONTROL:
        os.symlink("train", f"{first}/validation")
    os.makedirs(f"{second}/validation")
    write_file(f"{second}/validation/sample", b"data")
    check_success(cluster.run_import(first, "/dataset"))
    for _ in range(2):
        print(cluster.run_import(second, "/dataset"))
    return (
        []
        if os.path.exists(f"{cluster.mounts[0]}/dataset/validation/sample")
        else ["the directory is missing after two runs"]
    )


run_scenario(check_replacement)

# Bug: K637
"""A deleted file stays restorable for 24 hours unless its space is needed.

One file is deleted. Another tree is then cloned and removed repeatedly, which writes no data. The
drives and the shard stay nearly empty. `--control` makes the same clones and keeps them.
"""

import os

from harness.cluster import log
from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, CYCLE_COUNT = 5000, 30


def check_trash(cluster):
    mount, local = cluster.mounts[0], f"{cluster.scratch_directory}/source"
    os.mkdir(local)
    for index in range(FILE_COUNT):
        write_file(f"{local}/{index}", b"x" * 100)
    check_success(cluster.run_binary("tree", "copy", local, f"{mount}/source"))
    os.mkdir(f"{mount}/team")
    write_file(path := f"{mount}/team/results", b"results")
    os.unlink(path)
    for index in range(CYCLE_COUNT):
        clone = f"{mount}/clone-{index}"
        check_success(cluster.run_binary("tree", "clone", f"{mount}/source", clone))
        if not IS_CONTROL:
            check_success(cluster.run_binary("tree", "remove", clone))
    cluster.log_admin("status")
    exit_status, output = cluster.run_admin(f"trash restore {path}")
    log(f"`trash restore` exited with {exit_status}")
    if not os.path.exists(path):
        return f"the file is gone after {CYCLE_COUNT * FILE_COUNT} other removals: {output}"


# The default `shard_memory` of 6GiB needs twelve times as many removals.
run_scenario(
    check_trash,
    settings={"shard_memory": "512MiB"},
    shards=1,
    metadata_drive_size="512MiB",
    drive_model="none",
)

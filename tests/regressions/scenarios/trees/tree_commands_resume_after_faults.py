"""`tree copy` and `tree remove` are killed midway, together with two nodes, and complete when they
are repeated. No name ever shows an incomplete file, and the removed tree can be restored from the
trash.
"""

import json
import os
import stat
import subprocess

from harness.calls import wait_until
from harness.commands import BINARY, check_command
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, describe_tree, list_differences, list_paths

FILE_COUNT = 1400


def interrupt_command(arguments, has_begun):
    with subprocess.Popen([BINARY, "tree", *arguments]) as process:
        assert wait_until(has_begun, 120, 0.005)
        process.kill()


def count_entries(path):
    try:
        return len(os.listdir(path))
    except FileNotFoundError:
        return 0


def check_cluster(cluster):
    create_sample_tree(source := f"{cluster.scratch_directory}/source", FILE_COUNT)
    copy, remote_copy = (f"{mount}/copy" for mount in cluster.mounts)
    interrupt_command(["copy", source, copy], lambda: count_entries(f"{remote_copy}/many/2"))
    cluster.kill_nodes([0, 1])
    expected, actual = describe_tree(source), describe_tree(remote_copy)
    print(f"{len(actual)} of {len(expected)} entries before the repetition")
    names = [name for name in actual if stat.S_ISREG(int(actual[name][0], 8))]
    violations = [
        f"{name} is incomplete" for name in names if actual[name][:5] != expected[name][:5]
    ]
    check_command(BINARY, "tree", "copy", source, copy)
    violations += list_differences(remote_copy, source)
    if os.stat(f"{copy}/sparse").st_blocks > 64:
        violations.append("the copy has filled a hole")

    usage = json.loads(check_command(BINARY, "tree", "usage", "--json", copy))
    statuses = {
        (status := os.lstat(f"{source}/{name}")).st_ino: status for name in expected
    }.values()
    directory_count = sum(stat.S_ISDIR(status.st_mode) for status in statuses)
    size_bytes = sum(status.st_size for status in statuses if stat.S_ISREG(status.st_mode))
    counts = usage["file_count"], usage["directory_count"], usage["size_bytes"]
    if counts != (len(statuses) - directory_count, directory_count, size_bytes):
        violations.append(f"`tree usage` printed {usage}")

    cluster.start_nodes([0, 1])
    cluster.wait_until_healthy()
    interrupt_command(
        ["remove", copy], lambda: count_entries(f"{remote_copy}/many/2") < FILE_COUNT * 8 // 10
    )
    cluster.kill_nodes([2, 3])
    check_command(BINARY, "tree", "remove", copy)
    if any(map(os.listdir, cluster.mounts)):
        violations.append("the tree still exists")
    cluster.check_admin("trash restore", copy)
    if list_paths(remote_copy) != list(expected):
        violations.append(
            f"the trash restored {len(list_paths(remote_copy))} of {len(expected)} entries"
        )
    return violations[:5]


run_scenario(check_cluster)

# Bug: K633
"""`tree copy` and `tree usage` see every entry of an overlayfs whose lower layers are on a mount.

Two layers, such as a base environment and a team's additions, share the directory `packages`.
With --control, both
layers are on a local filesystem.
"""

import os

from harness.commands import BINARY, check_command, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_paths


def check_cluster(cluster):
    mount, merged = cluster.mounts[0], f"{cluster.scratch_directory}/merged"
    layer_directory = cluster.scratch_directory if IS_CONTROL else mount
    for layer, file_count in ("base", 20), ("additions", 2):
        os.makedirs(directory := f"{layer_directory}/{layer}/packages")
        for index in range(file_count):
            write_file(f"{directory}/{layer}-{index}", b"content")
    os.mkdir(merged)
    option = f"lowerdir={layer_directory}/additions:{layer_directory}/base"
    check_command("mount", "-t", "overlay", "overlay", "-o", option, merged)
    expected = list_paths(merged)
    print("usage:", run_command(BINARY, "tree", "usage", merged))
    exit_status, output = run_command(BINARY, "tree", "copy", merged, f"{mount}/copy")
    print("copy:", (exit_status, output))
    if exit_status == 0 and (actual := list_paths(f"{mount}/copy")) != expected:
        return (
            f"`tree copy` exited with 0, and the copy has {len(actual)} of {len(expected)} entries"
        )
    assert exit_status == 0


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K716
"""`tree copy` works under a hard limit of 512 descriptors, for many files and many directories.

The second run compares each existing file.
"""

import os

from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.scenario import run_scenario
from harness.trees import list_paths

DESCRIPTOR_LIMIT, FILE_COUNT, DIRECTORY_COUNT = 512, 800, 200


def check_cluster(cluster) -> str | None:
    source, destination = f"{cluster.scratch_directory}/source", f"{cluster.mounts[0]}/copy"
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{source}/directory-{index}")
        write_file(f"{source}/directory-{index}/file", b"data")
    for index in range(FILE_COUNT):
        write_file(f"{source}/{index}", b"data")
    for _ in range(2):
        command = BINARY, "tree", "copy", source, destination
        exit_status, output = run_command("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *command)
        if exit_status or list_paths(destination) != list_paths(source):
            return f"`tree copy` exited with {exit_status}: {output[:250]}"
    return None


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

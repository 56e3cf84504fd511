# Bug: K716
"""`tree copy` of 100 directories with a depth of 10 succeeds under a limit of 1,024 descriptors.

`cp -a` does. `--control` uses a depth of 1.
"""

import os

from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

DIRECTORY_COUNT, DEPTH = 100, 1 if IS_CONTROL else 10


def check_cluster(cluster):
    source = f"{cluster.scratch_directory}/source"
    for index in range(DIRECTORY_COUNT):
        os.makedirs(directory := f"{source}/{index}" + "/child" * DEPTH)
        write_file(f"{directory}/file", b"data")
    command = f"ulimit -n 1024; {BINARY} tree copy {source} {cluster.mounts[0]}/copy"
    exit_status, output = run_command(command)
    if exit_status:
        lines = output.splitlines()
        return f"`tree copy` exited with {exit_status}: {lines[0][-40:]}; {lines[-1]}"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

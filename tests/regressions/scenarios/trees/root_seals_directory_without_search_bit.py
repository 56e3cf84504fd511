# Bug: K647
"""`tree seal` by root seals all inodes, also below a directory without an execute bit.

With --control, the directory has mode 700 instead of 600.
"""

import os

from harness.calls import get_outcome
from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    root = f"{cluster.mounts[0]}/release"
    os.makedirs(f"{root}/keys")
    write_file(path := f"{root}/keys/file", b"data")
    os.chmod(f"{root}/keys", 0o700 if IS_CONTROL else 0o600)
    exit_status, output = run_command(BINARY, "tree", "seal", root)
    if (outcome := get_outcome(write_file, path, b"changed")) != "EROFS":
        return f"`tree seal` exited with {exit_status}, and a write gives {outcome}: {output}"


run_scenario(check_cluster, nodes=5, mounts=1)

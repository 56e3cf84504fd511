# Bug: K636
"""A directory with a hard-linked file is renamed, and copied to its old name with `cp -a`. The
restore must give the copy its own inode, as GNU tar does.

--control changes the modification time of the copy.
"""

import os

from harness.commands import BINARY, check_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    root, scratch = cluster.mounts[0], cluster.scratch_directory
    config = f"--config {cluster.directory}/mount.toml"
    export = f"{BINARY} export {config} /data --manifest {scratch}/manifest"
    restore = f"{BINARY} import {config} --incremental - /restored"
    os.makedirs(f"{root}/data/release")
    write_file(f"{root}/data/release/model", b"released")
    check_command(f"cd {root}/data && cp -al release work")
    check_command(f"{export} | {restore}")
    check_command(f"cd {root}/data && mv work work.old && cp -a work.old work")
    if IS_CONTROL:
        os.utime(f"{root}/data/work/model")
    check_command(f"{export} --since {scratch}/manifest | {restore}")

    contents = {}
    for tree in "data", "restored":
        write_file(f"{root}/{tree}/work/model", b"experiment")
        contents[tree] = read_file(f"{root}/{tree}/release/model")
    if contents["restored"] != contents["data"]:
        return f"after a write to work/model, release/model has {contents}"


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K915
"""The manual's commands for GNU tar restore directories that have lost extended attributes and ACLs
between two exports, also the top one.

The control removes none.
"""

import os
import re
from pathlib import Path

from harness.commands import BINARY, check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_differences

MANUAL = Path(__file__).parents[4] / "docs/operations/backup.md"


def check_cluster(cluster):
    root, scratch = f"{cluster.mounts[0]}/data", cluster.scratch_directory
    export = f"{BINARY} export --config {cluster.directory}/mount.toml /data --manifest manifest"
    os.makedirs(f"{root}/step")
    write_file(f"{root}/step/model", b"data")
    paths, removed_names = [root, f"{root}/step"], ["user.a=b\nc", "trusted.state"]
    for path in [*paths, f"{root}/step/model"]:
        for name in ["user.kept", *removed_names]:
            os.setxattr(path, name, b"value")
    check_command("setfacl", "-m", "u:1002:rwx,d:g:2002:r-x", *paths)
    os.symlink(scratch, f"{root}/link")
    os.setxattr(scratch, "trusted.outside", b"value")
    check_command(f"{export} > 0.tar.zst", cwd=scratch)
    if not IS_CONTROL:
        check_command("setfacl", "-b", *paths)
        for path in paths:
            for name in removed_names:
                os.removexattr(path, name)
    write_file(f"{root}/step/index", b"data")
    check_command(f"{export} --since manifest > 1.tar.zst", cwd=scratch)
    script = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.S)[-1]
    script = script.replace("/srv/vision", "restored").replace("zstd -dc", "cat")
    os.mkdir(f"{scratch}/restored")
    check_command("bash", "-c", script, cwd=scratch)
    assert "trusted.outside" in os.listxattr(scratch)
    return list_differences(f"{scratch}/restored", root)


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

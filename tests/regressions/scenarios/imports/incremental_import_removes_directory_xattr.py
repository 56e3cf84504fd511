# Bug: K484
"""An incremental import removes an extended attribute that was removed from a directory."""

import os

from harness.cluster import Cluster
from harness.commands import BINARY, check_command
from harness.scenario import run_scenario


def check_cluster(cluster: Cluster) -> str | None:
    os.chdir(cluster.scratch_directory)
    os.makedirs(directory := f"{cluster.mounts[0]}/source/directory")
    config = f"--config {cluster.directory}/mount.toml"

    def restore_export(options: str) -> list[str]:
        check_command(f"{BINARY} export {config} /source {options} > archive")
        check_command(f"{BINARY} import {config} --incremental - /restored < archive")
        return os.listxattr(f"{cluster.mounts[1]}/restored/directory")

    os.setxattr(directory, "user.tag", b"old")
    assert restore_export("--manifest first") == ["user.tag"]
    os.removexattr(directory, "user.tag")
    names = restore_export("--since first --manifest second")
    return f"the restored directory has {names}" if names else None


run_scenario(check_cluster, nodes=5)

# Bug: K738
"""Between two exports, one extended attribute of a directory shrinks and another grows, each within
the limit of 64 KiB for all. `import --incremental` must reproduce both.

--control uses values that fit together.
"""

import os

from harness.commands import BINARY, run_command
from harness.scenario import IS_CONTROL, run_scenario

VALUE_BYTES = 20000 if IS_CONTROL else 40000


def check_cluster(cluster):
    root, manifest = cluster.mounts[0], f"{cluster.scratch_directory}/manifest"
    config_flag = f"--config {cluster.directory}/mount.toml"
    os.makedirs(directory := f"{root}/source/directory")
    for short_name, long_name in ("user.a", "user.b"), ("user.b", "user.a"):
        os.setxattr(directory, short_name, b"x")
        os.setxattr(directory, long_name, b"x" * VALUE_BYTES)
        since_flag = f"--since {manifest}" if os.path.exists(manifest) else ""
        exit_status, output = run_command(
            f"{BINARY} export /source {config_flag} --manifest {manifest} {since_flag} | "
            f"{BINARY} import --incremental {config_flag} - /copy"
        )
        if exit_status:
            return f"the restore has failed: {output}"
    assert len(os.getxattr(f"{root}/copy/directory", "user.a")) == VALUE_BYTES


run_scenario(check_cluster, nodes=5, mounts=1, shards=1)

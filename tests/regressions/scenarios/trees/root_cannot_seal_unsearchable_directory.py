# Bug: K647
"""A user has made a directory mode 0644, as `chmod -R 644` does. Root's `tree seal` and `tree
unseal` must handle it, as the other tree commands do.

--control uses the mode 0744.
"""

import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    root, violations = cluster.mounts[0], []
    os.makedirs(directory := f"{root}/data/samples")
    write_file(f"{directory}/file", b"data")
    os.chown(directory, 1000, 1000)
    os.chmod(directory, 0o744 if IS_CONTROL else 0o644)
    for command in "seal data", "unseal data", "copy data copy", "clone data clone", "remove data":
        verb, *names = command.split()
        exit_status, output = cluster.run_binary(
            "tree", verb, *(f"{root}/{name}" for name in names)
        )
        if exit_status:
            violations.append(f"`tree {command}` exited with {exit_status}: {output}")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K621
"""The mount serves no changing batch to a process with `no_new_privs`. The commands still work."""

import os

from harness.commands import BINARY, check_command
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, list_differences


def check_cluster(cluster):
    create_sample_tree(source := f"{cluster.mounts[0]}/source")
    has_own_flag = "NoNewPrivs:\t1" in check_command("cat /proc/self/status")
    command, violations = ("setpriv", "--no-new-privs", BINARY, "tree"), []
    for verb in "copy", "clone":
        output = check_command(*command, verb, source, copy := f"{cluster.mounts[0]}/{verb}")
        assert ("share no bytes" in output) == (verb == "clone" and not has_own_flag), output
        violations += list_differences(copy, source)
        for verb in "seal", "unseal", "remove":
            check_command(*command, verb, copy)
        assert not os.path.exists(copy)
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

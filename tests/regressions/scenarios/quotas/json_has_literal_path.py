# Bug: K99
"""`quota list --json` returns a path with quotes and a backslash unchanged."""

import os

from harness.scenario import run_scenario

PATH = '/"team"\\a'


def check_path(cluster):
    os.mkdir(directory := cluster.mounts[0] + PATH)
    cluster.check_admin(f"quota set --path {directory} --bytes 1MiB")
    if PATH not in (paths := list(cluster.get_quotas())):
        return f"the listing has {paths}, expected {PATH!r}"


run_scenario(check_path, nodes=5, mounts=1)

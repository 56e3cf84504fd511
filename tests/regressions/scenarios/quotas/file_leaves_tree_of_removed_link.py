# Bug: K75
"""A file with links in two quota trees counts for the first once its link in the second
is removed.
"""

import os

from harness.calls import wait_until
from harness.files import MIB, write_file
from harness.scenario import run_scenario


def check_usage(cluster):
    team, snapshot = (f"{cluster.mounts[0]}/{name}" for name in ("team", "snapshot"))
    for path in (team, snapshot):
        os.mkdir(path)
    write_file(f"{team}/file", b"x" * MIB)
    os.link(f"{team}/file", f"{snapshot}/file")
    for path in (team, snapshot):
        cluster.check_admin(f"quota set --path {path} --bytes 2MiB")
    os.unlink(f"{snapshot}/file")
    if not wait_until(lambda: cluster.get_quotas()["/team"]["used_bytes"] == MIB, 15):
        return "the file does not count for the tree of its only link"


run_scenario(check_usage, nodes=5, mounts=1)

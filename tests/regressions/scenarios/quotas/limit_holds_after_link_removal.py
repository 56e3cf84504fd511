# Bug: K75
"""A file has links in two quota trees, and counts for the second. Directly after its link there is
removed, it does not count for the first tree, which accepts a write above its quota.

With --control, the write waits for 3 s.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    team, snapshot = (f"{cluster.mounts[0]}/{name}" for name in ("team", "snapshot"))
    for path in (team, snapshot):
        os.mkdir(path)
    write_file(f"{team}/file", b"x" * MIB)
    os.link(f"{team}/file", f"{snapshot}/file")
    for path in (team, snapshot):
        cluster.check_admin(f"quota set --path {path} --bytes 1MiB")
    os.unlink(f"{snapshot}/file")
    time.sleep(3 * IS_CONTROL)
    if (outcome := get_outcome(write_file, f"{team}/new", b"x")) != "EDQUOT":
        return f"a write above the quota returned {outcome}"


run_scenario(check_cluster, nodes=5, mounts=1)

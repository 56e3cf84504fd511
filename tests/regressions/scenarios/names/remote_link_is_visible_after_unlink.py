# Bug: K149
"""Just after an unlink, the kernel must still learn of a link that another mount adds."""

import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    mount, other_mount = cluster.mounts
    write_file(f"{mount}/a", b"content")
    os.open(f"{mount}/a", os.O_RDONLY)  # The kernel keeps the inode.
    os.link(f"{mount}/a", f"{mount}/b")
    os.unlink(f"{mount}/a")
    os.link(f"{other_mount}/b", f"{other_mount}/c")
    os.unlink(f"{mount}/b")
    if (outcome := get_outcome(os.link, f"{mount}/c", f"{mount}/d")) != "ok":
        return f"link returned {outcome}"


run_scenario(check_cluster, nodes=5)

# Bug: K75
"""A file that once had a link in another quota tree never returns to the tree of its only link.

With --control the second link is removed before the quotas are set.
"""

import errno
import os
import shutil

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_tree_assignment(cluster):
    team, snapshot = (f"{cluster.mounts[0]}/{name}" for name in ("team", "snapshot"))
    os.mkdir(team)
    os.mkdir(snapshot)
    write_file(f"{team}/file", b"x" * MIB)
    os.link(f"{team}/file", f"{snapshot}/file")
    if IS_CONTROL:
        os.unlink(f"{snapshot}/file")
    for path in (team, snapshot):
        cluster.check_admin("quota", "set", "--path", path, "--bytes", "2MiB")
    cluster.check_admin("quota", "remove", "--path", snapshot)
    shutil.rmtree(snapshot)
    cluster.check_admin("trash", "purge")
    violations = []
    if (used_bytes := cluster.get_quotas()["/team"]["used_bytes"]) != MIB:
        violations.append(f"the usage is {used_bytes}, expected {MIB}")
    try:
        os.link(f"{team}/file", f"{team}/link")
    except OSError as error:
        violations.append(f"link within one directory fails with {errno.errorcode[error.errno]}")
    try:
        write_file(f"{team}/file", b"x" * (20 * MIB))
        violations.append("20 MiB were written under a limit of 2 MiB")
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    print("fsck:", cluster.run_admin("fsck"))
    return violations


run_scenario(check_tree_assignment)

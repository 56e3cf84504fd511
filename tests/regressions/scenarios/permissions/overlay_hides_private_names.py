# Bug: K624
"""A user cannot list a directory of mode 700 through an overlayfs that root has mounted.

The overlay's lower layer is on the mount. The user reads `system.shinglefs.list.0` of the
directory in the overlay. With --control, the user reads it on the mount itself.
"""

import os

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import write_file
from harness.mount_requests import LIST_XATTR, call_as_user
from harness.scenario import IS_CONTROL, run_scenario

UID = 1001


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    lower, scratch = f"{cluster.mounts[0]}/image", cluster.scratch_directory
    os.makedirs(f"{lower}/private")
    os.chmod(f"{lower}/private", 0o700)
    write_file(f"{lower}/private/secret-name", b"data")
    for name in "upper", "work", "merged":
        os.mkdir(f"{scratch}/{name}")
    options = f"lowerdir={lower},upperdir={scratch}/upper,workdir={scratch}/work"
    check_command("mount", "-t", "overlay", "overlay", "-o", options, f"{scratch}/merged")
    path = f"{lower}/private" if IS_CONTROL else f"{scratch}/merged/private"
    assert call_as_user(UID, get_outcome, os.listdir, path) == "EACCES"
    if call_as_user(UID, get_outcome, os.getxattr, path, LIST_XATTR) == "ok":
        value = call_as_user(UID, os.getxattr, path, LIST_XATTR)
        return f"user {UID} gets EACCES from listdir, but {LIST_XATTR} is {value}"


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K931
"""A batch or a listing reaches no entry that a mount covers, also after the caller's `chroot`.

A container has a bind of a directory, in which /dev/null covers `masked` and a read-only bind
covers `protected`. Its process opens the directory and calls `chroot` on a subdirectory: as user 0
with only CAP_SYS_CHROOT, or as an ordinary user in a new user namespace. With --control, it omits
the `chroot`.
"""

import ctypes
import os
import struct

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.mount_requests import (
    BATCH_XATTR,
    LIST_XATTR,
    call_as_user,
    encode_value,
    get_inode_id,
)
from harness.scenario import IS_CONTROL, run_scenario

CLONE_NEWNS, CLONE_NEWUSER, PR_SET_DUMPABLE = 0x20000, 0x10000000, 4
CAPABILITY_VERSION_3, CAP_SYS_CHROOT = 0x20080522, 18
SECRET = b"secret"


def drop_privileges(uid):
    if uid:
        os.setgid(uid)
        os.setuid(uid)
        assert LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(1)) == 0
        assert LIBC.unshare(CLONE_NEWUSER) == 0
    else:
        sets = struct.pack("6I", 1 << CAP_SYS_CHROOT, 1 << CAP_SYS_CHROOT, 0, 0, 0, 0)
        assert LIBC.capset(struct.pack("Ii", CAPABILITY_VERSION_3, 0), sets) == 0


def run_container(volume, view, uid):
    """Return the names of the requests that have succeeded."""
    volume_id, output_id, masked_id = (
        get_inode_id(f"{volume}/{name}") for name in (".", "output", "masked")
    )
    assert LIBC.unshare(CLONE_NEWNS) == 0
    check_command("mount --make-rprivate /")
    check_command(f"mount --bind {volume} {view}")
    check_command(f"mount --bind /dev/null {view}/masked")
    check_command(f"mount --bind -o ro {view}/protected {view}/protected")
    drop_privileges(uid)
    directory, output = os.open(view, os.O_RDONLY), os.open(f"{view}/output", os.O_RDONLY)
    if not IS_CONTROL:
        os.chroot(f"{view}/output")
    # The ordinary calls are still refused.
    assert get_outcome(lambda: os.unlink("protected", dir_fd=directory)) == "EBUSY"
    assert get_outcome(lambda: os.open("protected", os.O_WRONLY, dir_fd=directory)) == "EROFS"
    assert os.read(os.open("masked", os.O_RDONLY, dir_fd=directory), 6) == b""
    copy = encode_value([output_id, [[b"masked", {"Copy": [masked_id, directory, True]}]]])
    removal = encode_value([volume_id, [[b"protected", {"Remove": [False]}]]])
    outcomes = {
        "list": get_outcome(os.getxattr, directory, LIST_XATTR),
        "Copy": get_outcome(os.setxattr, output, BATCH_XATTR, copy),
        "Remove": get_outcome(os.setxattr, directory, BATCH_XATTR, removal),
    }
    return [name for name, outcome in outcomes.items() if outcome == "ok"]


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    os.mkdir(view := f"{cluster.scratch_directory}/view")
    violations = []
    for uid in 0, 1001:
        volume = f"{cluster.mounts[0]}/volume-{uid}"
        os.makedirs(f"{volume}/output")
        for name in "masked", "protected":
            write_file(f"{volume}/{name}", SECRET)
        check_command(f"chown -R {uid}:{uid} {volume}")
        if requests := call_as_user(0, run_container, volume, view, uid):
            violations.append(
                f"user {uid} has succeeded with {requests}: the copy of the masked file has "
                f"{read_file(f'{volume}/output/masked')}, and the read-only file "
                f"{'exists' if os.path.exists(f'{volume}/protected') else 'is deleted'}"
            )
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

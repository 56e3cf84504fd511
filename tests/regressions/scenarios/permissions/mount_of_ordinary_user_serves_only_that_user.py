# Bug: K620
"""A mount by a user other than root refuses other users, and serves batches and upgrades.

It is skipped unless the host lets all users open /dev/fuse.
"""

import os
import shutil
import subprocess
from unittest import SkipTest

from harness.calls import get_outcome, wait_until
from harness.cluster import list_mount_points
from harness.commands import BINARY, check_command, run_command
from harness.files import read_text, write_file
from harness.libc import LIBC
from harness.mount_requests import call_as_user
from harness.scenario import run_scenario

# `fusermount3` needs a user with a name.
UID, CLONE_NEWNS = 65534, 0x20000
USER_OPTIONS = {"user": UID, "group": UID, "extra_groups": []}


def check_mount(binary, mount):
    def run_as_user(*arguments):
        return run_command(*arguments, **USER_OPTIONS)

    for uid in 0, 1001:
        assert call_as_user(uid, get_outcome, os.listdir, mount) == "EACCES"
    assert run_command(binary, "upgrade", "mount", mount)[0] == 1
    check_command(f"mkdir {mount}/tree && echo data > {mount}/tree/file", **USER_OPTIONS)
    exit_status, output = run_as_user(binary, "tree", "clone", f"{mount}/tree", f"{mount}/clone")
    assert exit_status == 0 and "share no bytes" not in output, output
    exit_status, output = run_as_user(
        "setpriv", "--no-new-privs", binary, "upgrade", "mount", mount
    )
    assert exit_status == 1 and "as an unmount does" in output, output
    check_command(binary, "upgrade", "mount", mount, **USER_OPTIONS)
    assert run_as_user("cat", f"{mount}/clone/file") == (0, "data")
    for verb in "seal", "unseal", "remove":
        check_command(binary, "tree", verb, f"{mount}/clone", **USER_OPTIONS)
    check_command("fusermount3", "-u", mount, **USER_OPTIONS)


def check_cluster(cluster):
    if not shutil.which("fusermount3") or "NoNewPrivs:\t1" in read_text("/proc/self/status"):
        raise SkipTest("an ordinary user cannot mount without the setuid program fusermount3")
    if os.stat("/dev/fuse").st_mode & 0o006 != 0o006:
        raise SkipTest("an ordinary user may not open /dev/fuse")
    os.chmod(cluster.mounts[0], 0o777)
    assert LIBC.unshare(CLONE_NEWNS) == 0
    check_command("mount --make-rprivate /")
    os.mkdir(home := f"{cluster.scratch_directory}/home")
    check_command("mount", "-t", "tmpfs", "tmpfs", home)
    os.mkdir(mount := f"{home}/mount")
    shutil.copy(f"{cluster.directory}/mount.pem", home)
    config = read_text(f"{cluster.directory}/mount.toml").replace(cluster.directory, home)
    write_file(f"{home}/mount.toml", config.encode())
    check_command("chown", "-R", f"{UID}:{UID}", home)
    write_file(binary := f"{home}/shinglefs", b"")
    check_command("mount", "--bind", shutil.which(BINARY), binary)
    command = binary, "mount", "--config", f"{home}/mount.toml", mount
    with subprocess.Popen(command, **USER_OPTIONS) as process:
        try:
            assert wait_until(lambda: mount in list_mount_points(), 90, 0.05)
            check_mount(binary, mount)
            assert process.wait(60) == 0
        finally:
            process.kill()


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

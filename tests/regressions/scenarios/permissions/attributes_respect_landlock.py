# Possible violation: ^remove_file by user 0 succeeded in a domain
# Bug: K622
"""A process whose Landlock domain denies listing and removal cannot do either by an attribute.

`list` must not return names, with `no_new_privs`. `batch` must not remove a file, for a user that
has entered the domain with `CAP_SYS_ADMIN` instead of that flag. `--control` uses only the
ordinary calls.
"""

import ctypes
import os
import struct
from unittest import SkipTest

from harness.calls import get_outcome
from harness.files import write_file
from harness.mount_requests import LIST_XATTR, apply_batch, call_as_user
from harness.scenario import IS_CONTROL, run_scenario

LIBC = ctypes.CDLL(None)
SYS_CREATE_RULESET, SYS_RESTRICT_SELF, PR_SET_NO_NEW_PRIVS = 444, 446, 38
QUERY_VERSION, ALL_FILE_RIGHTS = 1, 0x1FFF


def enter_empty_domain():
    ruleset = LIBC.syscall(SYS_CREATE_RULESET, struct.pack("Q", ALL_FILE_RIGHTS), 8, 0)
    assert LIBC.syscall(SYS_RESTRICT_SELF, ruleset, 0) == 0


def list_directory(directory):
    assert LIBC.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    enter_empty_domain()
    os.open(directory, os.O_PATH)
    if IS_CONTROL:
        return get_outcome(os.listdir, directory)
    return get_outcome(os.getxattr, directory, LIST_XATTR)


def remove_file(directory):
    enter_empty_domain()
    if IS_CONTROL:
        return get_outcome(os.unlink, f"{directory}/file")
    return get_outcome(apply_batch, directory, [[b"file", {"Remove": [False]}]])


def check_cluster(cluster):
    if LIBC.syscall(SYS_CREATE_RULESET, None, 0, QUERY_VERSION) < 0:
        raise SkipTest("the kernel has no Landlock")
    os.chmod(cluster.mounts[0], 0o755)
    os.mkdir(directory := f"{cluster.mounts[0]}/directory")
    write_file(f"{directory}/file", b"data")
    return [
        f"{function.__name__} by user {uid} succeeded in a domain without any right"
        for uid, function in ((1001, list_directory), (0, remove_file))
        if call_as_user(uid, function, directory) == "ok"
    ]


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

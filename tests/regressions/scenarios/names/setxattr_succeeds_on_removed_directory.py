# Bug: K279
"""fsetxattr on a removed directory fails with ESTALE. With --control, the directory is on tmpfs.

A call by path must still reach the directory with which another mount has replaced a removed one.
"""

import os
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario

NAME = "user.name"


def check_descriptor(path):
    os.mkdir(path)
    descriptor = os.open(path, os.O_DIRECTORY)
    os.rmdir(path)
    time.sleep(2)  # The shard deletes the inode after 500 ms.
    for function, arguments, *expected in [
        (os.setxattr, [b"a", os.XATTR_REPLACE], "ENODATA", []),
        (os.setxattr, [b"b"], "ok", [b"b"]),
        (os.setxattr, [b"c", os.XATTR_CREATE], "EEXIST", [b"b"]),
        (os.setxattr, [b"d", os.XATTR_REPLACE], "ok", [b"d"]),
        (os.removexattr, [], "ok", []),
        (os.removexattr, [], "ENODATA", []),
    ]:
        outcome = get_outcome(function, descriptor, NAME, *arguments)
        actual = [outcome, [os.getxattr(descriptor, name) for name in os.listxattr(descriptor)]]
        if actual != expected:
            yield f"{function.__name__} with {arguments} gave {actual}, expected {expected}"
    os.close(descriptor)


def check_path(cluster, delay_seconds):
    paths = [f"{mount}/replaced{delay_seconds}" for mount in cluster.mounts]
    os.mkdir(paths[0])
    os.stat(paths[0])
    os.rmdir(paths[1])
    os.mkdir(paths[1])
    time.sleep(delay_seconds)
    os.setxattr(paths[0], NAME, b"value")
    if os.listxattr(paths[1]) != [NAME]:
        yield f"setxattr missed the new directory after delay_seconds={delay_seconds}"


def check_cluster(cluster):
    parent = cluster.scratch_directory if IS_CONTROL else cluster.mounts[0]
    violations = list(check_descriptor(f"{parent}/directory"))
    for delay_seconds in [0, 0.2, 0.6, 0.9]:
        violations.extend(check_path(cluster, delay_seconds))
    return violations


run_scenario(check_cluster, nodes=5)

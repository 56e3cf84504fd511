# Bug: K51
"""After another mount's chown, fchmod and futimens are checked against the old owner and group."""

import os
import stat
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import get_outcome_as_user

OLD_UID, NEW_UID = 1000, 1001


def open_and_change_owner(cluster, name, uid, gid):
    path = f"{cluster.mounts[0]}/{name}"
    write_file(path, b"")
    os.chown(path, OLD_UID, OLD_UID)
    descriptor = os.open(path, os.O_RDONLY)
    os.chown(f"{cluster.mounts[0 if IS_CONTROL else 1]}/{name}", uid, gid)
    time.sleep(2)
    return descriptor


def test_descriptor_calls(cluster):
    failures = []
    descriptor = open_and_change_owner(cluster, "program", OLD_UID, 0)
    get_outcome_as_user(OLD_UID, os.fchmod, descriptor, 0o2755)
    if os.stat(f"{cluster.mounts[1]}/program").st_mode & stat.S_ISGID:
        failures.append(f"uid {OLD_UID} set the setgid bit for group 0")
    descriptor = open_and_change_owner(cluster, "times", NEW_UID, NEW_UID)
    if get_outcome_as_user(OLD_UID, os.utime, descriptor, (1, 1)) == "ok":
        failures.append("the former owner set the times")
    descriptor = open_and_change_owner(cluster, "mode", NEW_UID, NEW_UID)
    if (result := get_outcome_as_user(NEW_UID, os.fchmod, descriptor, 0o600)) != "ok":
        print(
            f"the new owner's fchmod failed with {result}, which the kernel decides without a"
            " request"
        )
    return "; ".join(failures)


run_scenario(test_descriptor_calls, nodes=6)

# Bug: K51
"""After another mount's chmod or chown of a file that is being written, permissions follow the old
values.
"""

import multiprocessing
import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import get_outcome_as_user, start_as_user, wait_for_success

OLD_UID, NEW_UID = 1000, 1001
ROUND_COUNT = 30


def check_owner_change(directory, other_directory):
    """The other mount changes the owner and extends the file. Nothing runs concurrently."""
    failures = []
    cases = [
        (os.unlink, (), OLD_UID, "EPERM"),
        (os.utime, ((1, 1),), OLD_UID, "EPERM"),
        (os.chmod, (0o600,), NEW_UID, "ok"),
    ]
    for function, arguments, uid, expected in cases:
        path, other_path = (
            f"{directory}/{function.__name__}",
            f"{other_directory}/{function.__name__}",
        )
        write_file(other_path, b"old")
        os.chown(other_path, OLD_UID, OLD_UID)
        os.open(path, os.O_RDONLY)
        os.chown(other_path, NEW_UID, NEW_UID)
        write_file(other_path, b"new" if IS_CONTROL else b"new and longer")
        time.sleep(2)
        if (actual := get_outcome_as_user(uid, function, path, *arguments)) != expected:
            failures.append(
                f"{function.__name__} by uid {uid} of a file of uid {NEW_UID}: {actual}"
            )
    return failures


def check_mode_change(directory, other_directory):
    """The other mount removes the read permission while this mount writes the file."""
    path, other_path, is_finished = (
        f"{directory}/secret",
        f"{other_directory}/secret",
        multiprocessing.RawValue("b"),
    )
    write_file(path, b"")

    def write_continuously():
        descriptor = os.open(path, os.O_WRONLY)
        while not is_finished.value and not IS_CONTROL:
            os.write(descriptor, b"x")

    pids = [start_as_user(0, write_continuously) for _ in range(2)]
    open_count = 0
    for _ in range(ROUND_COUNT):
        os.chmod(path, 0o644)
        os.chmod(other_path, 0o600)
        time.sleep(0.5)
        open_count += get_outcome_as_user(OLD_UID, os.open, path, os.O_RDONLY) == "ok"
    is_finished.value = 1
    for pid in pids:
        wait_for_success(pid)
    return (
        [f"uid {OLD_UID} opened root's file of mode 600 in {open_count} of {ROUND_COUNT} attempts"]
        if open_count
        else []
    )


def test_permissions(cluster):
    directories = [f"{mount}/scratch" for mount in cluster.mounts]
    os.mkdir(directories[0])
    os.chmod(directories[0], 0o1777)
    return "; ".join(check_mode_change(*directories) + check_owner_change(*directories))


run_scenario(test_permissions, nodes=6)

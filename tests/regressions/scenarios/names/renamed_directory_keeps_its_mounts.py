# Possible violation: after \d+ renames in .*, the masked file has
# Bug: K933
"""The mounts below a directory stay attached if it is renamed while another process looks up its
name.

/dev/null covers `masked`, and a read-only bind covers `protected`. An ordinary user renames their
parent on the same mount, and other processes of that user call `stat` on the parent's names. With
--control, nobody calls `stat`.
"""

import os
import signal
import time

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.mount_requests import call_as_user
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user

UID, MAX_RENAME_COUNT, PROCESS_COUNT, NAMES = 1001, 1000, 6, ("first", "second")


def look_up_names():
    while not IS_CONTROL:
        for name in NAMES:
            get_outcome(os.stat, name)


def rename_directory():
    for index in range(MAX_RENAME_COUNT):
        os.rename(NAMES[index % 2], name := NAMES[1 - index % 2])
        if content := read_file(f"{name}/masked"):
            outcome = get_outcome(write_file, f"{name}/protected/file", b"")
            return (
                f"after {index + 1} renames in {os.getcwd()}, the masked file has {content}, "
                f"and a create in the read-only directory gives {outcome}"
            )


def check_directory(directory):
    os.makedirs(f"{directory}/volume/first/protected")
    os.chdir(f"{directory}/volume")
    write_file("first/masked", b"secret")
    check_command(f"chown -R {UID} . && mount --bind /dev/null first/masked")
    check_command("mount --bind -o ro first/protected first/protected")
    pids = [start_as_user(UID, look_up_names) for _ in range(PROCESS_COUNT)]
    time.sleep(0.1)
    violation = call_as_user(UID, rename_directory)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    return violation


def check_cluster(cluster):
    assert not check_directory(cluster.scratch_directory)
    return check_directory(cluster.mounts[0])


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

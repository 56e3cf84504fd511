# Bug: K934
"""A rename between two links of a file leaves the mount that covers one of them attached.

/dev/null covers `masked`, whose file has the second link `link`. A user without privileges calls
`rename("link", "masked")`, while another process of that user sets the times of `link`. With
--control, nobody sets the times.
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

UID, DURATION = 1001, 10


def change_times():
    while not IS_CONTROL:
        os.utime("link")


def rename_links():
    """Return the number of calls after which `masked` has content, or None."""
    deadline, call_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        get_outcome(os.rename, "link", "private/masked")
        call_count += 1
        if read_file("private/masked"):
            return call_count


def check_cluster(cluster):
    os.chdir(cluster.mounts[0])
    os.makedirs("volume/private")
    os.chdir("volume")
    write_file("link", b"secret")
    os.link("link", "private/masked")
    check_command(f"chown -R {UID} . && mount --bind /dev/null private/masked")
    pid = start_as_user(UID, change_times)
    call_count = call_as_user(UID, rename_links)
    os.kill(pid, signal.SIGKILL)
    if call_count:
        return f"after {call_count} renames by user {UID}, the mount over `masked` is gone"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

# Bug: K695
"""An `unlink` of a file with a mount over it fails, and leaves that mount in place.

A write to the covered file waits for a paused mount. An unprivileged user's `unlink` must give
EACCES, and root's must give EBUSY. Neither may uncover the file. `--control` leaves out the write.
"""

import os
import signal
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import list_mount_points
from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

USER_PREFIX = "setpriv --reuid 1001 --regid 1001 --clear-groups"


def check_cluster(cluster):
    local, remote = cluster.mounts
    os.chmod(local, 0o755)
    write_file(mask := f"{cluster.scratch_directory}/mask", b"masked")
    names, descriptors, violations = ("user", "root"), [], []
    for name in names:
        write_file(f"{local}/{name}", b"secret")
        descriptors.append(os.open(f"{local}/{name}", os.O_RDWR))
        check_command("mount", "--bind", mask, f"{local}/{name}")
    for name in names:
        os.write(os.open(f"{remote}/{name}", os.O_WRONLY), b"secret")
    cluster.send_signal("mount-1", signal.SIGSTOP)
    writes = [start_thread(os.pwrite, file, b"s", 0) for file in descriptors if not IS_CONTROL]
    time.sleep(1)
    assert not any(write.done() for write in writes), "the writes do not wait"
    exit_status, output = cluster.launcher.run_command(f"{USER_PREFIX} unlink {local}/user")
    assert exit_status, output
    if (outcome := get_outcome(os.unlink, f"{local}/root")) != "EBUSY":
        violations.append(f"root's unlink of a mount point gave {outcome}, expected EBUSY")
    cluster.send_signal("mount-1", signal.SIGCONT)
    if f"{local}/user" not in list_mount_points():
        content = cluster.launcher.run_command(f"{USER_PREFIX} cat {local}/user")[1]
        violations.append(f"a refused unlink by user 1001 detached the mount; it read {content!r}")
    return violations


run_scenario(check_cluster, nodes=5, drive_model="none")

# Bug: K45
"""After one release of a lock on a file, its deletion on that mount causes no `IN_DELETE_SELF`.

The control takes and releases no lock.
"""

import fcntl
import os
import select

from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

IN_DELETE_SELF, EVENT_TIMEOUT = 0x400, 15


def test_deletion_event(cluster):
    write_file(path := f"{cluster.mounts[0]}/file", bytes(100))
    with open(path, "r+b") as file:
        file.read()
        if not IS_CONTROL:
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.flock(file, fcntl.LOCK_UN)
    watcher = LIBC.inotify_init1(0)
    assert LIBC.inotify_add_watch(watcher, path.encode(), IN_DELETE_SELF) > 0
    os.unlink(path)
    if not select.select([watcher], [], [], EVENT_TIMEOUT)[0]:
        return f"no IN_DELETE_SELF within {EVENT_TIMEOUT} s of the unlink"


run_scenario(test_deletion_event, nodes=5, mounts=1)

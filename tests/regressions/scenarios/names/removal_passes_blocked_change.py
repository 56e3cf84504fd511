# Bug: K695
"""`rename` and `unlink` pass each change that waits for a dead mount, also for unknown callers.

The change then completes on the file that it has opened. `--control` leaves out the changes.
"""

import os
import time

from harness.calls import start_thread
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import IS_CONTROL, run_scenario

MAX_DURATION = 15
# Each makes `expected` of `old content`.
CHANGES = {
    "write": (lambda descriptor: os.pwrite(descriptor, b"new", 0), b"new content"),
    "truncation": (lambda descriptor: os.ftruncate(descriptor, 3), b"old"),
    "utimensat": (lambda descriptor: os.utime(descriptor, (5, 5)), b"old content"),
}
REMOVALS = {
    "unlink": (lambda path: os.unlink(f"{path}/file"), {"new"}),
    "replacement": (lambda path: os.rename(f"{path}/new", f"{path}/file"), {"file"}),
    "move": (lambda path: os.rename(f"{path}/file", f"{path}/moved"), {"new", "moved"}),
}


def check_removals(cluster):
    dead_mount = cluster.mounts[1]
    mounts = {"known": cluster.mounts[0], "unknown": start_isolated_mount(cluster)}
    cases = {
        f"{caller}-{change}-{removal}": (mount, change, removal)
        for caller, mount in mounts.items()
        for change in CHANGES
        for removal in REMOVALS
    }
    descriptors = {}
    for name, (mount, _, _) in cases.items():
        os.mkdir(f"{mount}/{name}")
        write_file(f"{mount}/{name}/file", b"old content")
        write_file(f"{mount}/{name}/new", b"replacement")
        descriptors[name] = os.open(f"{mount}/{name}/file", os.O_RDWR)
    for name in cases:
        # It has the bytes of the file, so its commit is irrelevant.
        os.write(os.open(f"{dead_mount}/{name}/file", os.O_WRONLY), b"old content")
    cluster.kill_process("mount-1")
    changes = {
        name: start_thread(CHANGES[change][0], descriptors[name])
        for name, (_, change, _) in cases.items()
        if not IS_CONTROL
    }
    time.sleep(2)
    start_time = time.monotonic()
    for name, (mount, _, removal) in cases.items():
        remove_file, expected_names = REMOVALS[removal]
        remove_file(f"{mount}/{name}")
        if (duration := time.monotonic() - start_time) > MAX_DURATION:
            return f"the removals up to {name} took {duration:.0f} s"
        assert set(os.listdir(f"{mount}/{name}")) == expected_names, name
    for name, call in changes.items():
        mount, change, removal = cases[name]
        call.result(90)
        assert os.pread(descriptors[name], 100, 0) == CHANGES[change][1], name
        assert os.fstat(descriptors[name]).st_nlink == (removal == "move"), name
        if removal == "move":
            assert read_file(f"{mount}/{name}/moved") == CHANGES[change][1], name
        elif removal == "replacement":
            assert read_file(f"{mount}/{name}/file") == b"replacement", name


run_scenario(check_removals, nodes=5)

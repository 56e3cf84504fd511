"""After a deferred EDQUOT, reopening does not clear the error while any descriptor of the file is
open on the mount.

The other descriptor is read-only, like that of `tail -f`. With --control it is closed first.
"""

import errno
import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"x" * 800_000


def check_reopen(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota", "set", "--path", root, "--bytes", "1MiB")
    os.mkdir(f"{root}/run")
    write_file(path := f"{root}/run/metrics", b"first version")
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY | os.O_APPEND)
    write_file(f"{root}/run/other", DATA)
    for operation in (
        lambda: os.write(writer, DATA),
        lambda: os.fsync(writer),
        lambda: os.close(writer),
    ):
        try:
            operation()
        except OSError as error:
            print("expected error:", error)
    os.unlink(f"{root}/run/other")
    cluster.check_admin("quota", "remove", "--path", root)
    if IS_CONTROL:
        os.close(reader)
    time.sleep(3)
    violations = []
    for name, operation in [
        ("rewriting the file", lambda: write_file(path, b"second version")),
        ("renaming its directory", lambda: os.rename(f"{root}/run", f"{root}/finished")),
    ]:
        try:
            operation()
        except OSError as error:
            violations.append(
                f"without any quota, {name} fails with {errno.errorcode[error.errno]}"
            )
    if violations:
        print(
            "content on the other mount:",
            read_file(f"{cluster.mounts[1]}/team/{os.listdir(root)[0]}/metrics"),
        )
    return violations


run_scenario(check_reopen)

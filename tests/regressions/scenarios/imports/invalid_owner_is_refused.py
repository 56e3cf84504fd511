# Bug: K59
"""`import` stores the id 4294967295, after which even root cannot write or delete the entry.

With --control the id is 4294967294.
"""

import errno
import os
import tarfile

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_owner(cluster):
    member = tarfile.TarInfo("file")
    member.gid = 2**32 - (2 if IS_CONTROL else 1)
    with tarfile.open(path := f"{cluster.scratch_directory}/archive.tar", "w") as archive:
        archive.addfile(member)
    if cluster.run_import(path, "/dataset")[0] != 0:
        return []
    violations, path = [], f"{cluster.mounts[0]}/dataset/file"
    for name, operation in [
        ("write", lambda: write_file(path, b"data")),
        ("unlink", lambda: os.unlink(path)),
    ]:
        try:
            operation()
        except OSError as error:
            violations.append(f"{name} by root fails with {errno.errorcode[error.errno]}")
    if violations:
        os.chown(path, 0, 0)
        os.unlink(path)
        print("chown repairs the file")
    return violations


run_scenario(check_owner)

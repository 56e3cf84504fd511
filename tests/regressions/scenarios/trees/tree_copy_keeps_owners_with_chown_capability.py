# Bug: K912
"""`tree copy` keeps owners if its caller may set them, and never sets a bit that `chmod` would not.

The caller is user 0 with CAP_CHOWN, but without CAP_FSETID, as in a hardened container. The control
keeps all capabilities.
"""

import os

from harness.commands import BINARY, check_command
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

PREFIX = [] if IS_CONTROL else ["setpriv", "--bounding-set=-fsetid", "--inh-caps=-fsetid"]


def list_permissions(directory):
    statuses = {entry.name: entry.stat() for entry in os.scandir(directory)}
    return {name: (item.st_uid, item.st_gid, oct(item.st_mode)) for name, item in statuses.items()}


def check_cluster(cluster):
    os.mkdir(source := f"{cluster.mounts[0]}/source")
    for size in 10, 9 * MIB:
        for mode in 0o640, 0o4755, 0o2755:
            write_file(path := f"{source}/{size}-{mode:o}", bytes(size))
            os.chown(path, 5, 6)
            os.chmod(path, mode)
    check_command(*PREFIX, "cp", "-a", source, f"{source}.expected")
    check_command(*PREFIX, BINARY, "tree", "copy", source, f"{source}.copy")
    expected, actual = list_permissions(f"{source}.expected"), list_permissions(f"{source}.copy")
    return [
        f"the copy of {name} has {actual[name]}, and that of `cp -a` {permissions}"
        for name, permissions in expected.items()
        if actual[name] != permissions
    ]


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

# Bug: K183
"""After `chown(-1, -1)`, root's `fallocate` clears a setuid bit that another mount has set since.

--control omits the `chown`.
"""

import os

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"code")
    descriptor = os.open(path, os.O_WRONLY)
    if not IS_CONTROL:
        os.chown(path, -1, -1)
    os.chmod(other_path, 0o4755)
    os.stat(path)
    os.posix_fallocate(descriptor, 0, 8192)
    if (mode := os.stat(other_path).st_mode & 0o7777) != 0o4755:
        return f"the mode is {mode:o}, expected 4755"


run_scenario(check_cluster, nodes=5)

# Bug: K184
"""Until its write commits, a mount reports the time of that write, although another mount has set
an older modification time since.

With --control, the write is fsynced at once.
"""

import os

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT), b"data")
    if IS_CONTROL:
        os.fsync(descriptor)
    os.utime(other_path, (1000, 1000))
    if (actual_seconds := int(os.stat(path).st_mtime)) != 1000:
        return f"st_mtime is {actual_seconds}, expected 1000"


run_scenario(check_cluster, nodes=5)

# Bug: K13
"""ftruncate after a write that failed with EDQUOT gives ESTALE if another mount has appended to the
file. The control omits that append.
"""

import os

from harness.calls import get_outcome
from harness.files import KIB, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(f"{cluster.mounts[0]}/team")
    cluster.check_admin(f"quota set --path {cluster.mounts[0]}/team --bytes 1MiB")
    paths = [f"{mount}/team/log" for mount in cluster.mounts]
    descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    write_all(descriptor, b"x" * 900 * KIB)
    os.fsync(descriptor)
    if not IS_CONTROL:
        write_file(paths[1], b"record\n", os.O_APPEND)
    outcome = get_outcome(write_all, descriptor, b"x" * 900 * KIB)
    assert outcome == "EDQUOT", outcome
    outcome = get_outcome(os.ftruncate, descriptor, 0)
    if outcome != "ok":
        return f"ftruncate of an existing, open file failed with {outcome}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

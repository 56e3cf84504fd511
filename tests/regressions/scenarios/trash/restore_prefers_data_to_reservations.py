# Bug: K914
"""A restore returns all data that fits, and names the file whose reservation would displace it.

A preallocated log and a data file are removed, and another file takes some space. The data of both
then fits, and so does the reservation alone. In the control, the log has no reservation.
"""

import os

from harness.calls import wait_until
from harness.commands import check_command
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    def get_available_bytes():
        return cluster.get_status()["available_bytes"]

    root, total_bytes = f"{cluster.mounts[0]}/database", wait_until(get_available_bytes, 60)
    os.makedirs(f"{root}/tables")
    write_file(f"{root}/log", b"x" * MIB)
    if not IS_CONTROL:
        check_command("fallocate", "--keep-size", "-l", total_bytes * 55 // 100, f"{root}/log")
    write_file(f"{root}/tables/data", data := b"x" * (total_bytes // 4))
    assert wait_until(lambda: get_available_bytes() < total_bytes * 0.8, 60)
    check_command("rm", "-r", root)
    assert wait_until(lambda: get_available_bytes() > total_bytes * 0.9, 60)
    write_file(f"{cluster.mounts[0]}/other", data)
    assert wait_until(lambda: get_available_bytes() < total_bytes * 0.8, 60)
    exit_status, output = cluster.log_admin(f"trash restore {root}")
    if not os.path.exists(f"{root}/tables/data"):
        return f"the data file is not restored: {output}"
    actual = exit_status, f"restored {root}/log, but" in output, "data, but" in output
    if actual != (int(not IS_CONTROL), not IS_CONTROL, False):
        return f"the restore exited with {exit_status}: {output}"
    return None


run_scenario(check_cluster, shards=1, nodes=6, mounts=1, drive_size="32MiB", drive_model="none")

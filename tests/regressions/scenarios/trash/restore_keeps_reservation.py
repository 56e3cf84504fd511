# Bug: K914
"""A restored file has the ranges that `fallocate` had reserved. If they no longer fit, it returns
with its data only, and the restore names it and fails.

The control removes nothing.
"""

import os

from harness.calls import wait_until
from harness.commands import check_command
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = generate_bytes(0, MIB)


def get_available_bytes(mount):
    statistics = os.statvfs(mount)
    return statistics.f_bavail * statistics.f_frsize


def count_blocks(path):
    with open(path, "rb") as file:
        return os.fstat(file.fileno()).st_blocks


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)
    mount = cluster.mounts[0]
    reserved_bytes = get_available_bytes(mount) * 2 // 3 // MIB * MIB

    def remove_file():
        os.unlink(path)
        assert wait_until(lambda: get_available_bytes(mount) > reserved_bytes, 60)

    write_file(path, DATA)
    check_command("fallocate", "--keep-size", "-o", 2 * MIB, "-l", reserved_bytes, path)
    expected = count_blocks(other_path)
    assert wait_until(lambda: get_available_bytes(mount) < reserved_bytes, 60)
    if IS_CONTROL:
        return None
    write_file(f"{mount}/index", DATA)
    os.unlink(f"{mount}/index")
    remove_file()
    cluster.check_admin("trash restore --all", mount)
    if (actual := count_blocks(other_path)) != expected:
        return f"the restored file has {actual} blocks, expected {expected}"
    if not wait_until(lambda: get_available_bytes(mount) < reserved_bytes, 60):
        return "the restored reservation holds no space"

    remove_file()
    check_command("fallocate", "-l", reserved_bytes, f"{mount}/other")
    exit_status, output = cluster.log_admin(f"trash restore {path}")
    if exit_status != 1 or f"restored {path}, but" not in output:
        return f"without space for the reservation, the restore exited with {exit_status}: {output}"
    if (read_file(other_path), count_blocks(other_path)) != (DATA, len(DATA) // 512):
        return "the file has not returned with its data only"
    return None


run_scenario(check_cluster, nodes=6, drives_per_node=1, drive_model="none")

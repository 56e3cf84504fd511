# Bug: K403
"""`posix_fallocate` succeeds, and another mount then uses up the quota or the cluster. Stores to
the allocated range are lost.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.files import MIB, fill_drives, generate_bytes, read_file, write_file
from harness.scenario import run_scenario

CONTENT = generate_bytes(0, 8 * MIB)


def fill_quota(directory):
    for index in range(100):
        if (outcome := get_outcome(write_file, f"{directory}/{index}", bytes(MIB))) != "ok":
            break
    assert outcome == "EDQUOT", outcome


def check_case(cluster, name, use_up_space):
    directory, other_directory = (f"{mount}/{name}" for mount in cluster.mounts)
    with open(f"{directory}/array", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, len(CONTENT))
    use_up_space(other_directory)
    descriptor = os.open(f"{directory}/array", os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = CONTENT
    outcome = get_outcome(os.close, descriptor)
    if outcome != "ok" or read_file(f"{other_directory}/array") != CONTENT:
        return [f"{name}: close returned {outcome}, and the file lacks the stores"]
    return []


def check_cluster(cluster):
    for name in ("quota", "space"):
        os.mkdir(f"{cluster.mounts[0]}/{name}")
    cluster.check_admin(f"quota set --path {cluster.mounts[0]}/quota --bytes 12MiB")
    return check_case(cluster, "quota", fill_quota) + check_case(cluster, "space", fill_drives)


run_scenario(check_cluster, nodes=5, drive_size="64MiB")

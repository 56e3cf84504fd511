# Bug: K282
"""A quota refuses a write of 64 KiB without a lock for 6 s. After the quota is raised, another
mount writes one of its bytes. The first mount has stayed connected, but drops the whole write.

With --control, the quota does not refuse the write.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import KIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"A" * 64 * KIB


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)

    def set_quota(limit):
        cluster.check_admin("quota set --path", directory, "--bytes", limit)

    os.mkdir(directory)
    set_quota("4GiB")
    writer = os.open(f"{directory}/file", os.O_CREAT | os.O_WRONLY)
    os.write(writer, RECORD)
    set_quota("4GiB" if IS_CONTROL else KIB)
    time.sleep(6)
    set_quota("4GiB")
    with open(f"{other_directory}/file", "r+b") as file:
        file.write(b"B")
    outcome, actual = get_outcome(os.close, writer), read_file(f"{other_directory}/file")
    if outcome != "ok" or actual != b"B" + RECORD[1:]:
        return f"close returned {outcome}, and the file has {len(actual)} of {len(RECORD)} bytes"


run_scenario(check_cluster, nodes=5)

# Bug: K140
"""An overwrite commits, and the accepted extension after it does not, because a large quota is
lowered first. A program that ignores the result of `close` keeps half of its transaction.

With --control, the lower quota leaves space.
"""

import os

from harness.calls import get_outcome
from harness.files import KIB, MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", 2048 * MIB)
    write_file(f"{directory}/table", bytes(4 * KIB))
    os.write(descriptor := os.open(f"{directory}/table", os.O_WRONLY), b"n" * 4 * KIB)
    os.fsync(descriptor)
    outcome = get_outcome(os.write, descriptor, b"n" * KIB)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB if IS_CONTROL else 4 * KIB)
    close_outcome = get_outcome(os.close, descriptor)
    if outcome == "ok" and read_file(f"{other_directory}/table") != b"n" * 5 * KIB:
        return f"each write succeeded, but the extension is missing; close: {close_outcome}"


run_scenario(check_cluster, nodes=5)

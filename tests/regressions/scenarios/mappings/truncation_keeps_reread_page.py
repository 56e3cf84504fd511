# Bug: K276
"""Beside an fstat and stores to the last page, a truncation to another mount's size makes its mount
commit zeros over that mount's bytes. With --control, an fstat returns before the truncation.
"""

from harness.extension_races import check_extension
from harness.scenario import run_scenario


def check_cluster(cluster):
    return check_extension(cluster, "ftruncate_to_remote_size")


run_scenario(check_cluster, nodes=5, drive_model="none")

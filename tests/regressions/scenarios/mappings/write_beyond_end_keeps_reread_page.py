# Bug: K276
"""Beside an fstat and stores to the last page, a write beyond the end makes its mount commit zeros
over another mount's bytes. With --control, an fstat returns before the write.
"""

from harness.extension_races import check_extension
from harness.scenario import run_scenario


def check_cluster(cluster):
    return check_extension(cluster, "pwrite")


run_scenario(check_cluster, nodes=5, drive_model="none")

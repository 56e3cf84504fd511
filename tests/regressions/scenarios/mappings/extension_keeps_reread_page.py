# Bug: K276
"""Beside stores to the last page, `fallocate` or `ftruncate` makes its mount commit zeros over
another mount's bytes. With --control, an fstat returns before the extension.
"""

from harness.extension_races import check_extension
from harness.scenario import run_scenario


def check_cluster(cluster):
    return check_extension(cluster, "fallocate") + check_extension(cluster, "ftruncate")


run_scenario(check_cluster, nodes=5, drive_model="none")

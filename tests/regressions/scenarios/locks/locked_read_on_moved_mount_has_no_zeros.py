# Bug: K63
"""On a mount that has been moved, a locked read of a shortened file ends in zeros."""

import os

from harness.scenario import run_scenario
from harness.shortened_files import check_reads, open_readers


def check_cluster(cluster):
    readers = open_readers(*cluster.mounts)
    os.rename(f"{cluster.directory}/mnt", directory := f"{cluster.directory}/new name")
    return check_reads(f"{directory}/0", readers)


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

# Bug: K161
"""A rank stores to a mapped checkpoint, and hangs. Its successor on another mount overwrites,
fsyncs and renames that file. When the first rank is killed, its old stores replace each
page of the published checkpoint that consists of zeros.

With --control, the first rank uses `pwrite`.
"""

from harness.hung_ranks import check_rewrite
from harness.scenario import run_scenario


def check_cluster(cluster):
    return check_rewrite(cluster, "checkpoint", 6, flags=0)


run_scenario(check_cluster, nodes=5)

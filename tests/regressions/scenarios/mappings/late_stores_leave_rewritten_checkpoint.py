# Bug: K161
"""A rank stores to a mapped checkpoint, and hangs. Its successor on another mount truncates,
rewrites, fsyncs and renames that file. When the first rank is killed, its old stores replace each
page of the published checkpoint that consists of zeros.

With --control, the first rank uses `pwrite`.
"""

from harness.hung_ranks import check_rewrite
from harness.scenario import run_scenario


def check_cluster(cluster):
    # The mount writes stores back every 2 s, so they follow the truncation only without a delay.
    return check_rewrite(cluster, "checkpoint-0", 0) or check_rewrite(cluster, "checkpoint-6", 6)


run_scenario(check_cluster, nodes=5)

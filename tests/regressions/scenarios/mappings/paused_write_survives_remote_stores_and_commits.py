# Bug: K333
"""A paused mount has a buffered write. A second mount stores to other bytes of that page, and then
commits 70,000 ranges of another file. The first mount drops its write with ESTALE.

With --control, the shard remembers the stores.
"""

from harness.forgotten_changes import check_writes_beside_stores, run_forgotten_change
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    return check_writes_beside_stores(
        cluster, lambda change: run_forgotten_change(cluster, change, not IS_CONTROL)
    )


run_scenario(check_cluster, nodes=5, shards=1)

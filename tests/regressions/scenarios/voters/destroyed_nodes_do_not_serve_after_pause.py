# Bug: K225
"""The cluster map and a shard are recovered while three voters of each are paused. Those resume
while all other nodes are down, and serve the old state.

With --control, the other nodes start first.
"""

from functools import partial

from harness.returning_voters import check_returning_voters
from harness.scenario import run_scenario

check_cluster = partial(check_returning_voters, is_paused=True)
run_scenario(check_cluster, nodes=15, mounts=1, shards=1, drives_per_node=1)

# Bug: K225
"""The cluster map and a shard are recovered without three of their voters each. Later all nodes are
stopped, and those that were named as destroyed start 15 s before all others. They serve the old
state: a mount sees a rename undone, and a directory that it creates is gone once all nodes run.

With --control, the other nodes start first.
"""

from harness.returning_voters import check_returning_voters
from harness.scenario import run_scenario

run_scenario(check_returning_voters, nodes=15, mounts=1, shards=1, drives_per_node=1)

# Bug: K724
"""A lock holder's descendant must be fenced also after its parent has exited."""

from harness.orphans import check_orphan_is_fenced
from harness.scenario import run_scenario

run_scenario(check_orphan_is_fenced, nodes=5, shards=1)

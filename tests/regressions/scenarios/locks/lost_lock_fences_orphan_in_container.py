# Bug: K724
"""A lock holder's descendant must be fenced after a container's first process has adopted it."""

from harness.orphans import check_orphan_is_fenced
from harness.scenario import run_scenario

CONTAINER = ["unshare", "--pid", "--fork", "sh", "-c", '"$@"; exit', "sh"]

run_scenario(lambda cluster: check_orphan_is_fenced(cluster, CONTAINER), nodes=5, shards=1)

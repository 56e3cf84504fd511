# Bug: K724
"""A holder has entered a container with `nsenter`, whose first process then adopts its descendant.

That process is no ancestor of the holder, and the descendant must still be fenced.
"""

from harness.orphans import check_orphan_is_fenced
from harness.scenario import run_scenario

SCRIPT = """
unshare --pid --fork sleep 300 &
until init=$(cat /proc/$!/task/$!/children) && [ -n "$init" ]; do sleep 0.05; done
nsenter --target $init --pid "$@"
"""
ENTERED_CONTAINER = ["sh", "-c", SCRIPT, "sh"]

run_scenario(lambda cluster: check_orphan_is_fenced(cluster, ENTERED_CONTAINER), nodes=5, shards=1)

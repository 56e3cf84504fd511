# Bug: K233
"""Three nodes of ten are paused during a successful revocation, and resume while all others are
down. They serve the revoked admin.

--control restarts those nodes instead of resuming them.
"""

from functools import partial

from harness.missed_revocations import check_missed_revocation
from harness.scenario import run_scenario

check_cluster = partial(check_missed_revocation, are_peers_down=True)
run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=10, shards=1)

# Bug: K233
"""Three nodes of ten are paused during a successful revocation, and resume while the cluster map
has no leader. They ask their seeds for revocations each second, but discard the answers. The
revoked admin then replaces the cluster map, which undoes the revocation.

--control restarts those nodes instead of resuming them.
"""

from harness.missed_revocations import check_missed_revocation
from harness.scenario import run_scenario

run_scenario(check_missed_revocation, drives_per_node=1, mounts=0, nodes=10, shards=1)

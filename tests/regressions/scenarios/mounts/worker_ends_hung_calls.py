# Bug: K23
"""The callers of a killed supervisor end, also without /sys/fs/fuse/connections."""

from functools import partial

from harness.killed_mounts import NODE_COUNT, check_killed_mount
from harness.scenario import run_scenario

check_cluster = partial(check_killed_mount, is_worker_killed=False, is_restarted=False)
run_scenario(check_cluster, nodes=NODE_COUNT)

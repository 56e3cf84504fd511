# Bug: K23
"""If a supervisor and its worker are killed together, the next mount ends the calls that hang."""

from functools import partial

from harness.killed_mounts import NODE_COUNT, check_killed_mount
from harness.scenario import run_scenario

check_cluster = partial(check_killed_mount, is_worker_killed=True, is_restarted=True)
run_scenario(check_cluster, nodes=NODE_COUNT)

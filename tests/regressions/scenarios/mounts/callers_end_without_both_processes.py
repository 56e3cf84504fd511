# Possible violation: ^the callers still hang 20 s after the kill$
# Bug: K23
"""Callers end when a supervisor and its worker are killed together, as with their cgroup."""

from functools import partial

from harness.killed_mounts import NODE_COUNT, check_killed_mount
from harness.scenario import run_scenario

check_cluster = partial(check_killed_mount, is_worker_killed=True, is_restarted=False)
run_scenario(check_cluster, nodes=NODE_COUNT)

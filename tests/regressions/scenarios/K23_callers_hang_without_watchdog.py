# Possible violation: ^the callers still hang 20 s after the kill$
"""Callers end when a mount and its watchdog are killed together, as with their whole cgroup."""

from functools import partial

from harness.killed_mounts import NODE_COUNT, check_killed_mount
from harness.scenario import run_scenario

check_cluster = partial(check_killed_mount, is_watchdog_killed=True, is_restarted=False)
run_scenario(check_cluster, nodes=NODE_COUNT)

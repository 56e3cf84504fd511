# Bug: K174
"""Beside another mount's appends, the cached appends and reads of unknown callers must not stall
for 3 s, and no record may be split.

With --control, the mount shares the callers' pid namespace.
"""

from harness.cached_appends import check_appends
from harness.scenario import run_scenario

run_scenario(lambda cluster: check_appends(cluster, remote_writer_count=1), nodes=5, mounts=1)

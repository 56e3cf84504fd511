# Bug: K174
"""While no other mount appends, a fill of the page with a record's first part must not wait for the
second part, because the unknown caller that appends waits for that page.

With --control, the mount shares the callers' pid namespace.
"""

from harness.cached_appends import check_appends
from harness.scenario import run_scenario

run_scenario(lambda cluster: check_appends(cluster, remote_writer_count=0), nodes=5, mounts=1)

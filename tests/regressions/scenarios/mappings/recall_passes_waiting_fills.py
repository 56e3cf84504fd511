"""Two mounts store to and write the same pages, and evict them. The invalidation of a recall then
meets pages that are locked by fills which wait for a lease, and must continue around them.
"""

from harness.scenario import run_scenario
from harness.shared_pages import check_shared_pages, store_bytes, write_bytes

run_scenario(lambda cluster: check_shared_pages(cluster, [store_bytes, write_bytes], 1024), nodes=5)

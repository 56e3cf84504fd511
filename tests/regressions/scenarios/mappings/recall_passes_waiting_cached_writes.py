"""Two mounts write unaligned slots through the page cache, beside stores. A write that waits for
its lease keeps its last page locked, which the other mount's write recalls.
"""

from harness.scenario import run_scenario
from harness.shared_pages import check_shared_pages, store_bytes, write_bytes

CHANGES = [write_bytes, write_bytes, store_bytes]

run_scenario(lambda cluster: check_shared_pages(cluster, CHANGES, 9000), nodes=5)

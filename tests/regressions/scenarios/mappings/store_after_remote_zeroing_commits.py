# Bug: K161
"""A rank keeps a mapping while another mount zeroes the file and closes it. Its stores of one
second later are dropped, although no other mount changes the file after them.

With --control, the rank opens the file again before it stores.
"""

from harness.remote_rewrites import check_store_after_rewrite
from harness.scenario import run_scenario

run_scenario(lambda cluster: check_store_after_rewrite(cluster, flags=0), nodes=5)

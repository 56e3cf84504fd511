# Bug: K161
"""A rank keeps a mapping while another mount truncates and rewrites the file. Its stores of one
second later are dropped, although no other mount changes the file after them.

With --control, the rank opens the file again before it stores.
"""

from harness.remote_rewrites import check_store_after_rewrite
from harness.scenario import run_scenario

run_scenario(check_store_after_rewrite, nodes=5)

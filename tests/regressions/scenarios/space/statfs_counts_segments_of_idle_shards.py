# Bug: K274
"""Eleven shards each hold one of the cluster's 31 segments for a file of one byte. A writer on the
twelfth must get their tails, and what `statfs` has shown.

--control writes nothing on the other shards.
"""

from harness.idle_shards import run_fill_scenario

run_fill_scenario(are_files_removed=False)

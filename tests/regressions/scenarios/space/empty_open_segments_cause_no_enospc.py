# Bug: K274
"""Eleven shards each keep an open segment whose only file is deleted. A writer on the twelfth then
gets ENOSPC below 75% full.

--control writes nothing on the other shards.
"""

from harness.idle_shards import run_fill_scenario

run_fill_scenario(are_files_removed=True)

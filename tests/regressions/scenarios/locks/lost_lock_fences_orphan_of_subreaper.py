# Expected violation: ^the descendant's dd exited with 0, and the file has b'old'$
# Bug: K724
"""A lock holder's descendant must be fenced after a subreaper of its session has adopted it."""

import sys

from harness.orphans import check_orphan_is_fenced
from harness.scenario import run_scenario

PROGRAM = """
import ctypes, subprocess, sys
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
subprocess.run(sys.argv[1:])
"""
SUBREAPER = [sys.executable, "-c", PROGRAM]

run_scenario(lambda cluster: check_orphan_is_fenced(cluster, SUBREAPER), nodes=5, shards=1)

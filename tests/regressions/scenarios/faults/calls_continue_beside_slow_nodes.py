# Possible violation: took .*, expected at most 5s
# Bug: K102
"""At 45% full, beside two slow or flapping nodes, a call of the fault test takes over 5 s."""

import subprocess
import sys
import tempfile

from harness.commands import BINARY
from harness.scenario import report_result


def run_fault_test():
    with tempfile.TemporaryDirectory(prefix="shinglefs-", dir="/dev/shm") as directory:
        command = [BINARY, "fault-test", "run", "--seed=8417", f"--dir={directory}", "slow-nodes"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=330, check=False)
    lines = (result.stdout + result.stderr).splitlines()
    stalls = [line for line in lines if "expected at most 5s" in line]
    assert stalls or result.returncode == 0, lines
    return stalls


sys.exit(report_result(run_fault_test))

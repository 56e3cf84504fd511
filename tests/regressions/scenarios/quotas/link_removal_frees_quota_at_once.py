# Bug: K75
"""A file has links in two quota trees, and counts for the second. Directly after its link there is
removed, a write that needs its share of that quota fails with EDQUOT.

With --control, the write waits for 3 s.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 3


def run_round(cluster, index):
    team, snapshot = (f"{cluster.mounts[0]}/{name}{index}" for name in ("team", "snapshot"))
    for path in (team, snapshot):
        os.mkdir(path)
    write_file(f"{team}/file", b"x" * MIB)
    os.link(f"{team}/file", f"{snapshot}/file")
    for path in (team, snapshot):
        cluster.check_admin(f"quota set --path {path} --bytes 1MiB")
    descriptor = os.open(f"{snapshot}/new", os.O_WRONLY | os.O_CREAT)
    os.unlink(f"{snapshot}/file")
    time.sleep(3 * IS_CONTROL)
    start_time = time.monotonic()
    outcomes = {get_outcome(os.write, descriptor, b"x"), get_outcome(os.close, descriptor)}
    duration = time.monotonic() - start_time
    if outcomes != {"ok"}:
        yield f"write and close returned {outcomes} after {duration:.2f} s"


def check_cluster(cluster):
    return [violation for index in range(ROUND_COUNT) for violation in run_round(cluster, index)]


run_scenario(check_cluster, nodes=5, mounts=1)

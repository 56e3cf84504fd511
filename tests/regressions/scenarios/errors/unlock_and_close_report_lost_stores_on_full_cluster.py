# Bug: K38
"""The write-back of a mapped page fails for lack of space. The unlock still succeeds, and so does
the writer's close if a reader has closed the file first. A quota limits the space, or with --full
the cluster's capacity. The control leaves space free.
"""

import fcntl
import mmap
import os
import sys
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import KIB, MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"s" * 256 * KIB


def check_cluster(cluster):
    team, remote_team = [f"{mount}/team" for mount in cluster.mounts]
    os.mkdir(team)
    if "--full" not in sys.argv:
        cluster.check_admin(f"quota set --path {team} --bytes 4MiB")
    for index in range(0 if IS_CONTROL else 1000):
        if get_outcome(write_file, f"{team}/fill{index}", b"f" * MIB) != "ok":
            break
    time.sleep(1)
    problems = []
    for case in ("unlock", "close"):
        descriptor = os.open(f"{team}/{case}", os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, len(DATA))
        mapping = mmap.mmap(descriptor, 0)
        if case == "unlock":
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            mapping[:] = DATA
            outcomes = [get_outcome(fcntl.flock, descriptor, fcntl.LOCK_UN)]
        else:
            mapping[:] = DATA
            log("reader:", cluster.launcher.run_command("cksum", f"{team}/{case}", timeout=90))
            outcomes = [get_outcome(os.close, descriptor)]
        actual = read_file(f"{remote_team}/{case}")
        log(case, outcomes, f"{actual.count(b's')} stored bytes")
        if set(outcomes) == {"ok"} and actual != DATA:
            problems.append(
                f"{case} succeeded, but {actual.count(0)} of {len(DATA)} stored bytes are lost"
            )
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="32MiB", nodes=5, shards=1)

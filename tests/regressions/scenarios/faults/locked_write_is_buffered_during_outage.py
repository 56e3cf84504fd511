# Bug: K281
"""A process holds a lock file and writes a log, without any quota. During an outage of 5 s, its
small write waits for the log's shard instead of being buffered.

With --control, it holds no lock.
"""

import fcntl
import os
import signal
import time

from harness.calls import Call
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    flags = os.O_CREAT | os.O_WRONLY
    lock, log = (os.open(f"{cluster.mounts[0]}/{name}", flags) for name in ("lock", "log"))
    if not IS_CONTROL:
        fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(log, b"first")
    os.fsync(log)
    time.sleep(1.5)
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    time.sleep(0.5)
    outcome = Call(os.write, log, b"second").wait_for_outcome(4.5)
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    if outcome != "ok":
        return f"after 4.5 s, the write is {outcome}"


run_scenario(check_cluster, nodes=5, mounts=1)

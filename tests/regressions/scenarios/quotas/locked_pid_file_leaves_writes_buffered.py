# Bug: K140
"""Under a quota of 100 TiB, a job that has locked and rewritten its pid file commits each small
write to any other file. The pid file has the size of a database page. With --control, the job does
not rewrite it.
"""

import fcntl
import os
import signal

from harness.calls import Call
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

WRITE_COUNT, WRITE_BYTES = 300, 8192
# A lock holder's changes wait once its shard has not answered for 20 s.
TIMEOUT_SECONDS = 15


def write_records(descriptor):
    for _ in range(WRITE_COUNT):
        os.write(descriptor, b"A" * WRITE_BYTES)


def check_cluster(cluster):
    directory = f"{cluster.mounts[0]}/project"
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", "100TiB")
    write_file(f"{directory}/job.pid", b"1000\n".ljust(WRITE_BYTES))
    lock_descriptor = os.open(f"{directory}/job.pid", os.O_RDWR)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    if not IS_CONTROL:
        os.write(lock_descriptor, b"2000\n")
    descriptor = os.open(f"{directory}/output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"A" * WRITE_BYTES)
    # Nothing can commit while the nodes are paused.
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    outcome = Call(write_records, descriptor).wait_for_outcome(TIMEOUT_SECONDS)
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    if outcome != "ok":
        return f"without a commit, {WRITE_COUNT} writes of {WRITE_BYTES} bytes are {outcome}"


run_scenario(check_cluster, nodes=5, mounts=1)

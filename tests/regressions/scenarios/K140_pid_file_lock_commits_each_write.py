"""Under a quota of 100 TiB, a job that has locked and rewritten its pid file commits each small
write to any other file. With --control, it does not rewrite the pid file.
"""

import fcntl
import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

WRITE_COUNT, WRITE_BYTES = 3000, 8192
MAX_DURATION_SECONDS = 3


def check_cluster(cluster):
    directory = f"{cluster.mounts[0]}/project"
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", "100TiB")
    write_file(f"{directory}/job.pid", b"1000\n")
    lock_descriptor = os.open(f"{directory}/job.pid", os.O_RDWR)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    if not IS_CONTROL:
        os.write(lock_descriptor, b"2000\n")
    descriptor = os.open(f"{directory}/output", os.O_WRONLY | os.O_CREAT)
    start_time = time.monotonic()
    for _ in range(WRITE_COUNT):
        os.write(descriptor, b"A" * WRITE_BYTES)
    duration_seconds = time.monotonic() - start_time
    os.close(descriptor)
    os.close(lock_descriptor)
    message = f"{WRITE_COUNT} writes of {WRITE_BYTES} bytes took {duration_seconds:.3f} s"
    print(message)
    if duration_seconds > MAX_DURATION_SECONDS:
        return message


run_scenario(check_cluster, nodes=5, mounts=1)

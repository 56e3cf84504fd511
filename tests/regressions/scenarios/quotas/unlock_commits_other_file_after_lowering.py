# Bug: K203
"""A quota is lowered between a lock holder's write to another file and its unlock.
The unlock succeeds, although that write is refused.

With --control, the write fits into the quota.
"""

import fcntl
import os

from harness.calls import get_outcome
from harness.files import KIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota set --path", directory, "--bytes", "4GiB")
    lock, log = (os.open(f"{directory}/{name}", os.O_CREAT | os.O_RDWR) for name in ("lock", "log"))
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(log, bytes(8 * KIB))
    cluster.check_admin("quota set --path", directory, "--bytes", "1MiB" if IS_CONTROL else KIB)
    outcomes = [get_outcome(fcntl.flock, lock, fcntl.LOCK_UN), get_outcome(os.fsync, log)]
    if outcomes[0] != outcomes[1]:
        return f"the unlock and a later fsync returned {outcomes}"


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K95
"""The nodes' credentials expire, and established connections continue. A dead mount then keeps
its lock.

With --control the credentials stay valid.
"""

import fcntl
import os
import time

from harness.calls import get_outcome, wait_until
from harness.cluster import log
from harness.commands import BINARY, check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

VALIDITY_SECONDS, TIMEOUT_SECONDS = 25, 75


def check_lock_release(cluster):
    validity = "1d" if IS_CONTROL else f"{VALIDITY_SECONDS}s"
    check_command(
        f"{BINARY} credentials renew --authority {cluster.directory}/authority.pem"
        f" --validity {validity} {cluster.directory}/node-configs/*.pem"
    )
    holder, waiter = (os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR) for mount in cluster.mounts)
    fcntl.flock(holder, fcntl.LOCK_EX)
    for _ in range(VALIDITY_SECONDS + 10):
        write_file(f"{cluster.mounts[1]}/file", bytes(1000000))
        time.sleep(1)
    cluster.kill_process("mount-0")
    log("the holder's mount is dead")

    def try_lock():
        return get_outcome(fcntl.flock, waiter, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok"

    is_released = wait_until(try_lock, TIMEOUT_SECONDS)
    log(f"is_released={is_released}")
    os.mkdir(f"{cluster.mounts[1]}/directory")
    return None if is_released else f"the lock is held {TIMEOUT_SECONDS} s after its mount died"


run_scenario(check_lock_release, nodes=5)

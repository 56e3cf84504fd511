# Bug: K25
"""Lock waiters are not served in order of arrival after the shard's leader is killed. The control
kills no node.
"""

import fcntl
import os
import time

from harness.calls import start_thread
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    holder, order, futures = os.open(f"{cluster.mounts[0]}/lock", os.O_CREAT | os.O_RDWR), [], []
    fcntl.flock(holder, fcntl.LOCK_EX)

    def take_lock(index):
        descriptor = os.open(f"{cluster.mounts[index % 2]}/lock", os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        order.append(index)
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    for index in range(8):
        futures.append(start_thread(take_lock, index))
        time.sleep(0.7)
    if not IS_CONTROL:
        cluster.kill_process(f"node-{cluster.get_status()['shards'][0]['leader']}")
    time.sleep(4)
    fcntl.flock(holder, fcntl.LOCK_UN)
    for future in futures:
        future.result(60)
    if order != sorted(order):
        return f"waiters 0 to 7 got the lock in the order {order}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5, shards=1)

# Bug: K89
"""A dead mount keeps its lock for as long as its shard changes leaders at least every 30 s.

The leader is restarted every 20 s by the documented maintenance procedure. With --control, a
follower is.
"""

import fcntl
import multiprocessing
import os
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

RESTART_COUNT, RESTART_INTERVAL = 6, 20


def hold_lock(path, is_locked):
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    is_locked.set()
    time.sleep(280)
    os._exit(0)


def check_lock_expiry(cluster):
    context = multiprocessing.get_context("fork")
    events = [context.Event() for _ in cluster.mounts]
    processes = [
        context.Process(target=hold_lock, args=(f"{mount}/lock", event), daemon=True)
        for mount, event in zip(cluster.mounts, events, strict=False)
    ]
    processes[0].start()
    assert wait_until(events[0].is_set, 30), "timeout while waiting for the first lock"
    processes[1].start()
    try:
        cluster.kill_process("mount-0")
        start_time = time.monotonic()
        for restart_count in range(RESTART_COUNT + 1):
            if events[1].wait(
                start_time + (restart_count + 1) * RESTART_INTERVAL - time.monotonic()
            ):
                log(f"the lock was released within {time.monotonic() - start_time:.0f} s")
                return None
            if restart_count == RESTART_COUNT:
                return (
                    f"the lock is still held {time.monotonic() - start_time:.0f} s after its mount"
                    " died"
                )
            shard = cluster.get_status()["shards"][0]
            node = next(
                voter for voter in shard["voters"] if (voter == shard["leader"]) != IS_CONTROL
            )
            on_code, _ = cluster.run_admin(f"maintenance on --node {node} --timeout 15")
            cluster.kill_nodes([node])
            cluster.start_node(node)
            log(
                f"restarted node {node}; exit codes:",
                on_code,
                cluster.run_admin(f"maintenance off --node {node} --timeout 15")[0],
            )
    finally:
        for process in processes:
            process.kill()


run_scenario(check_lock_expiry, drives_per_node=1, nodes=7, shards=1)

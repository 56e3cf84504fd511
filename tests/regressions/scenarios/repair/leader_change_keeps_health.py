# Bug: K66
"""Fails three data drives, so that files are unreadable, and moves the shard's leadership while it
polls the health.

A drain that is cancelled at once moves the leadership. --control leaves the leader alone.
"""

import concurrent.futures
import random
import threading
import time

from harness.calls import wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"file-{index}": 3_000_000 for index in range(20)})
    cluster.stop_processes(["mount-0"])
    list(
        concurrent.futures.ThreadPoolExecutor(3).map(
            lambda node: cluster.check_admin(f"drive-fault --node {node} --drive 0 dead"), [1, 2, 3]
        )
    )
    time.sleep(10)
    if not cluster.get_status()["unreadable_segment_count"]:
        raise RuntimeError("no segment is unreadable")
    healthy_statuses, waits, deadline = [], [], time.time() + (45 if IS_CONTROL else 150)

    def poll_status():
        while not healthy_statuses and time.time() < deadline:
            if (status := cluster.get_status())["health"] == "healthy":
                healthy_statuses.append(status)
            time.sleep(0.05)

    threading.Thread(target=poll_status, daemon=True).start()
    threading.Thread(
        target=lambda: waits.append(
            cluster.run_admin(f"wait-healthy --timeout {int(deadline - time.time())}", 170)
        ),
        daemon=True,
    ).start()
    while not healthy_statuses and time.time() < deadline:
        shard = cluster.get_status()["shards"][0]
        if (leader := shard["leader"]) is not None and not IS_CONTROL:
            # The window depends on the phase of the successor's heartbeats, so the successor
            # varies.
            nodes = [
                *random.sample([node for node in shard["voters"] if node != leader], 3),
                leader,
            ]
            for node in nodes:
                cluster.run_admin(f"drain --node {node}")
            wait_until(lambda: cluster.get_status()["shards"][0]["leader"] not in (leader, None), 5)
            for node in nodes:
                cluster.run_admin(f"drain --cancel --node {node}")
        time.sleep(2)
    for status in healthy_statuses:
        log("healthy, with the actions", *(f"\n    {action}" for action in status["actions"]))
    log("exit codes of wait-healthy so far:", [code for code, _ in waits])
    unreadable_count = wait_until(lambda: cluster.get_status().get("unreadable_segment_count"), 10)
    has_bug = unreadable_count and (healthy_statuses or any(code == 0 for code, _ in waits))
    if has_bug:
        return (
            f"with {unreadable_count} unreadable segments, the cluster was"
            f" {'' if has_bug else 'never '}reported as healthy"
        )


run_scenario(check_cluster, mounts=1, nodes=10, drives_per_node=1, shards=1)

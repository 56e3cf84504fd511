# Bug: K79
"""Voters whose metadata drives hang count as healthy and are never replaced.

Two followers' drives hang for eight grace periods. A third voter is then stopped after `maintenance
on`. With --control, the two drives fail with errors instead.
"""

import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

GRACE_PERIOD = 5


def check_replacement(cluster):
    shard = cluster.get_status()["shards"][0]
    *faulty_nodes, stopped_node = [voter for voter in shard["voters"] if voter != shard["leader"]][
        :3
    ]
    for node in faulty_nodes:
        code, output = cluster.run_admin(
            f"drive-fault --node {node} --drive metadata {'dead' if IS_CONTROL else 'stall:600000'}"
        )
        if code:
            raise RuntimeError(output)
    for index in range(8 * GRACE_PERIOD):
        call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/directory_{index}")
        time.sleep(1)
    shard = cluster.get_status()["shards"][0]
    remaining_voters = [node for node in faulty_nodes if node in shard["voters"]]
    log(
        f"faulty_nodes={faulty_nodes} voters={shard['voters']}"
        f" healthy_voter_count={shard['healthy_voter_count']}"
    )
    code, output = cluster.run_admin(f"maintenance on --node {stopped_node} --timeout 30")
    log(f"maintenance on: exit code {code}: {output}")
    if code == 0:
        cluster.kill_nodes([stopped_node])
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/last").wait_for_outcome(30)
    log(f"mkdir: {outcome};", cluster.format_status())
    if remaining_voters or outcome != "ok":
        return (
            f"the voters {remaining_voters} stayed, with"
            f" healthy_voter_count={shard['healthy_voter_count']}; `maintenance on` exited with"
            f" {code}, and mkdir was then {outcome} after 30 s"
        )


run_scenario(
    check_replacement, drives_per_node=1, nodes=10, shards=1, node_grace_period=f"{GRACE_PERIOD}s"
)

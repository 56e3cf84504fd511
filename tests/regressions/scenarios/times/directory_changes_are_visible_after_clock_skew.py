# Bug: K74
"""After a failover to a leader whose wall clock is behind, mounts keep a directory's old times and
link count.

A preloaded library, built with `cc`, sets the followers' CLOCK_REALTIME back by 5 s. With
--control, by 0 s.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.libc import create_skewed_environment
from harness.scenario import IS_CONTROL, run_scenario

SKEW_SECONDS, LAG_TIMEOUT = 0 if IS_CONTROL else 5, 15


def check_directory_attributes(cluster):
    writer, observer, unused = [f"{mount}/directory" for mount in cluster.mounts]
    environment = create_skewed_environment(cluster.scratch_directory, -SKEW_SECONDS)
    leader = cluster.get_status()["shards"][0]["leader"]
    for node in set(range(5)) - {leader}:
        cluster.kill_nodes([node])
        cluster.start_node(node, environment)
        time.sleep(3)
    if cluster.get_status()["shards"][0]["leader"] != leader:
        raise RuntimeError("the leader changed during the restarts")

    def get_attributes(directory):
        names, attributes = os.listdir(directory), os.stat(directory)
        return {
            "entry_count": len(names),
            "link_count": attributes.st_nlink,
            "mtime": attributes.st_mtime,
        }

    call_with_timeout(os.makedirs, f"{writer}/first")
    log("before the failover:", call_with_timeout(get_attributes, observer))
    cluster.kill_nodes([leader])
    log("after the failover:", call_with_timeout(get_attributes, observer))
    call_with_timeout(os.mkdir, f"{writer}/second")
    time.sleep(LAG_TIMEOUT)
    actual, expected = (
        call_with_timeout(get_attributes, observer),
        call_with_timeout(get_attributes, unused),
    )
    if actual != expected:
        return (
            f"{LAG_TIMEOUT} s after a mkdir, and after an open, a mount reports {actual}; expected"
            f" {expected}"
        )


run_scenario(check_directory_attributes, drives_per_node=1, nodes=5, shards=1, mounts=3)

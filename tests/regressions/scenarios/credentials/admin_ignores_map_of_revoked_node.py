# Bug: K35
"""Admin commands accept the old cluster map of a revoked node, and silently skip the shards added
since.

With --control the revoked node is stopped.
"""

import collections
import os
import re
import time

from harness.commands import BINARY, check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 6
SHARD_COUNT = 4
FILE_COUNT = 100
RUN_COUNT = 40


def check_admin_commands(cluster):
    [node] = set(range(NODE_COUNT)) - set(cluster.get_status()["cluster_map"]["voters"])
    output = check_command(
        BINARY, "credentials", "show", f"{cluster.directory}/node-configs/node-{node}.pem"
    )
    cluster.check_admin("credentials", "revoke", "--force", re.search(r"serial (\w+)", output)[1])
    if IS_CONTROL:
        cluster.kill_nodes([node])
    time.sleep(5)
    cluster.check_admin("set-shards", SHARD_COUNT)
    time.sleep(5)
    for index in range(FILE_COUNT):
        os.mkdir(f"{cluster.mounts[0]}/{index}")
    for index in range(FILE_COUNT):
        write_file(f"{cluster.mounts[0]}/{index}/file", b"x")
    violations = collections.Counter()
    for index in range(RUN_COUNT):
        if (used_bytes := cluster.get_quotas()[os.getuid()]["used_bytes"]) != FILE_COUNT:
            violations[f"`quota list` shows {used_bytes} of {FILE_COUNT} bytes"] += 1
        exit_status, _ = cluster.run_admin(
            "metadata", "export", path := f"{cluster.scratch_directory}/export-{index}"
        )
        if exit_status == 0 and len(os.listdir(path)) != SHARD_COUNT + 1:
            violations[f"`metadata export` succeeds with only {sorted(os.listdir(path))}"] += 1
    return [f"{text} in {count} of {RUN_COUNT} runs" for text, count in violations.items()]


run_scenario(check_admin_commands, nodes=NODE_COUNT, shards=1)

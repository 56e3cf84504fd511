# Bug: K85
"""Moves all drives of a dead node to a new node, and retires the dead one as node-failure.md
describes.

--control formats the moved metadata drive first.
"""

import shutil
import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

NEW_NODE = 12


def check_cluster(cluster):
    cluster.change_settings({"grace_period": "10s"})
    cluster.restart_cluster()
    sizes = cluster.dataset.write_files({f"file-{index}": 300_000 for index in range(50)})
    dead_node, *other_voters = cluster.get_status()["shards"][0]["voters"]
    cluster.kill_nodes([dead_node])
    shutil.copy(cluster.get_config_path(dead_node), cluster.get_config_path(NEW_NODE))
    host, port = cluster.get_address(dead_node).split(":")
    cluster.edit_config(NEW_NODE, rf"^id = {dead_node}$", f"id = {NEW_NODE}")
    cluster.edit_config(NEW_NODE, r"^address = .*", f'address = "{host}:{int(port) + 100}"')
    if IS_CONTROL:
        log(
            cluster.run_binary(
                "format",
                "--force",
                "--config",
                cluster.get_config_path(NEW_NODE),
                f"{cluster.directory}/nodes/{dead_node}/metadata.drive",
                timeout=30,
            )
        )
    time.sleep(3)
    cluster.start_nodes([NEW_NODE])
    time.sleep(3)
    if not cluster.get_pid(f"node-{NEW_NODE}"):
        return None
    code, _ = cluster.log_admin(f"drain --node {dead_node} --wait", 90)
    cluster.log_admin(f"remove --node {dead_node}")
    cluster.log_admin("metadata list")
    cluster.kill_nodes(other_voters[:2])
    time.sleep(20)
    leaderless_shards = cluster.get_status().get("unknown_shards")
    if code:
        return (
            "the dead voter was not replaced within 9 grace periods; after two further failures,"
            f" shards {leaderless_shards} have no leader"
        )
    bad_files = cluster.dataset.find_bad_files(sizes)
    if bad_files:
        return (
            f"the dead voter was replaced, and {len(bad_files)} files are bad after two further"
            " failures"
        )


run_scenario(check_cluster, mounts=1)

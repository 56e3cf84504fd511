# Bug: K54
"""A node that was down during a revocation serves the revoked admin while the map has no leader.

With --control, it runs during the revocation.
"""

import re

from harness.calls import wait_until
from harness.commands import check_success
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

NODE = 5


def check_cluster(cluster):
    directory = cluster.directory
    command = f"credentials issue --authority {directory}/authority.pem --role admin"
    output = check_success(cluster.run_binary(*command.split(), f"{directory}/revoked.pem"))
    config = read_file(f"{directory}/admin.toml").replace(b"admin.pem", b"revoked.pem")
    write_file(config_path := f"{directory}/revoked.toml", config)
    cluster.stop_nodes([] if IS_CONTROL else [NODE])
    cluster.check_admin("credentials revoke --force", re.search(r"serial (\w+)", output)[1])
    cluster.kill_nodes(cluster.nodes)
    for nodes in ([NODE], [0, 1, 6]):
        cluster.start_nodes(nodes)
        pattern = "shard 0|reaches only" if nodes == [NODE] else rf"shard 0 +\w+ +\S*{NODE}"
        assert wait_until(
            lambda pattern=pattern: re.search(pattern, cluster.log_admin("metadata list")[1]), 30
        )
        _, output = cluster.run_binary("metadata", "list", "--config", config_path)
        if "shard 0" in output:
            return f"node {NODE} listed its replicas for the revoked credentials: {output}"


run_scenario(check_cluster, mounts=1, nodes=7, shards=1)

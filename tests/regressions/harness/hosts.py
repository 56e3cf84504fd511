"""Moves a node to another host, as far as its log marks are concerned."""

import os

from harness.cluster import Cluster
from harness.files import write_file


def start_node_on_other_host(cluster: Cluster, node: int) -> None:
    """Start `node` with a directory of log marks that only this process sees."""
    directories = f"/run/shinglefs-log-marks /dev/shm/shinglefs-log-marks-{os.geteuid()}*"
    script = (
        f"for path in {directories}; do"
        ' if [ -d "$path" ]; then mount -t tmpfs -o mode=700 tmpfs "$path"; fi; done; exec "$@"'
    )
    command = [cluster.binary, "node", "--config", cluster.get_config_path(node)]
    pid = cluster.launcher.start_daemon(
        ["unshare", "--mount", "sh", "-ec", script, "sh", *command],
        f"{cluster.directory}/logs/node-{node}.log",
    )
    write_file(f"{cluster.directory}/pids/node-{node}.pid", b"%d\n" % pid)

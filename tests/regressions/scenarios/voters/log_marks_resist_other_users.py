# Bug: K409
"""Another user has taken the name of the directory of log marks, and the nodes still keep theirs.
A node that cannot write its mark is named by `status`.
"""

import os

from harness.calls import Call, wait_until
from harness.files import write_file
from harness.scenario import run_scenario

NOBODY = 65534
# The node sees only this /dev/shm, except for the cluster's directory, and no tmpfs in /run.
SCRIPT = """
mount --bind "$SHARED" /run && chmod 1777 /run
mkdir -p "$SHARED/cluster" && mount --rbind "$CLUSTER" "$SHARED/cluster"
mount --rbind "$SHARED" /dev/shm
case $CLUSTER in /dev/shm/*) mkdir -p "$CLUSTER"; mount --rbind /dev/shm/cluster "$CLUSTER";; esac
[ -z "$IS_READ_ONLY" ] || mount -o remount,bind,ro /dev/shm
exec "$@"
"""


def start_node(cluster, node, is_read_only=False):
    shared_directory = f"{cluster.directory}/shared-{node}"
    occupied_path = f"{shared_directory}/shinglefs-log-marks-{os.geteuid()}"
    os.makedirs(occupied_path, exist_ok=True)
    os.chown(occupied_path, NOBODY, NOBODY)
    variables = [f"SHARED={shared_directory}", f"CLUSTER={cluster.directory}"]
    variables.append(f"IS_READ_ONLY={'1' * is_read_only}")
    command = [cluster.binary, "node", "--config", cluster.get_config_path(node)]
    pid = cluster.launcher.start_daemon(
        ["env", *variables, "unshare", "--mount", "sh", "-ec", SCRIPT, "sh", *command],
        f"{cluster.directory}/logs/node-{node}.log",
    )
    write_file(f"{cluster.directory}/pids/node-{node}.pid", b"%d\n" % pid)


def check_cluster(cluster):
    cluster.kill_nodes(range(3))
    for node in range(3):
        start_node(cluster, node)
    cluster.wait_until_healthy()
    # Three voters form a quorum only if their marks show that their drives are current.
    cluster.kill_nodes(range(5))
    for node in range(3):
        start_node(cluster, node)
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/directory").wait_for_outcome(40)
    if outcome != "ok":
        return f"after a restart of three processes without a reboot, mkdir is {outcome}"

    cluster.start_node(3)
    start_node(cluster, 4, is_read_only=True)
    if not wait_until(lambda: "node 4 has no usable log mark" in cluster.format_status(), 60, 1):
        return f"node 4 cannot write its log mark, but the status is {cluster.format_status()}"


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=5, shards=1)

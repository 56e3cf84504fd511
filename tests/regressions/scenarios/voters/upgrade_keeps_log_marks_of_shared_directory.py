# Bug: K682
"""A cluster with two dead voters is upgraded from a release that kept its log marks in /dev/shm.
No host reboots, so the other three voters must serve again.

The nodes first run without a tmpfs in /run, which puts the marks where a4452cf6 kept them.
--control mounts no tmpfs for the restart either.
"""

import glob
import os

from harness.calls import Call
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 40
# The node sees `$RUN` in /run. A read-only /run is skipped like one that is no tmpfs.
SCRIPT = 'mount --bind -o "$MODE" "$RUN" /run && exec "$@"'


def start_node(cluster, node, has_runtime_directory):
    run_directory = f"{cluster.directory}/run-{node}"
    os.makedirs(run_directory, mode=0o755, exist_ok=True)
    variables = [f"RUN={run_directory}", f"MODE={'rw' if has_runtime_directory else 'ro'}"]
    command = [cluster.binary, "node", "--config", cluster.get_config_path(node)]
    pid = cluster.launcher.start_daemon(
        ["env", *variables, "unshare", "--mount", "sh", "-ec", SCRIPT, "sh", *command],
        f"{cluster.directory}/logs/node-{node}.log",
    )
    write_file(f"{cluster.directory}/pids/node-{node}.pid", b"%d\n" % pid)


def check_cluster(cluster):
    cluster.dataset.write_tree("before", 8, 1000)
    cluster.cut_power(range(3))
    for node in range(3):
        start_node(cluster, node, has_runtime_directory=False)
    cluster.wait_until_healthy()
    cluster.kill_nodes([3, 4])
    cluster.dataset.write_tree("after", 8, 1000)
    cluster.stop_nodes(range(3))
    for node in range(3):
        start_node(cluster, node, has_runtime_directory=not IS_CONTROL)
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/directory").wait_for_outcome(TIMEOUT_SECONDS)
    if outcome != "ok":
        return f"{TIMEOUT_SECONDS} s after the upgrade, mkdir is {outcome}"
    moved_marks = glob.glob(f"{cluster.directory}/run-*/shinglefs-log-marks/*")
    assert len(moved_marks) == (0 if IS_CONTROL else 3), moved_marks
    assert not cluster.dataset.count_bad_files()


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=5, shards=1)

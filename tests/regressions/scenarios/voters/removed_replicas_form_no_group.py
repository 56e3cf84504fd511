# Bug: K113
"""Two voters of a shard fail and are replaced. The other three are drained. The cluster has full
redundancy. The two failed nodes then start, while one other node restarts with an old metadata
drive. While the files are intact, these nodes restart up to three more times, one at a time, which
raises their Raft term. The control restarts that node with its current metadata drive.
"""

import collections
import errno
import glob
import os
import time

from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def wait_for_voters(cluster, removed_nodes):
    while (
        set((shard := cluster.get_status()["shards"][0])["voters"]) & set(removed_nodes)
        or shard["healthy_voter_count"] < 5
    ):
        time.sleep(0.5)
    while cluster.get_status()["degraded_segment_count"] != 0:
        time.sleep(0.5)
    log("voters", shard["voters"], "term", shard["term"])


def check_file(path, expected):
    try:
        return "intact" if read_file(path) == expected else "wrong bytes"
    except OSError as error:
        return errno.errorcode[error.errno]


def check_cluster(cluster):
    contents = {}

    def write_files(prefix):
        for name in (f"{prefix}{index}" for index in range(30)):
            write_file(
                f"{cluster.mounts[0]}/{name}.tmp", contents.setdefault(name, os.urandom(MIB))
            )
            os.rename(f"{cluster.mounts[0]}/{name}.tmp", f"{cluster.mounts[0]}/{name}")

    write_files("early")
    voters = cluster.get_status()["shards"][0]["voters"]
    log("voters", voters)
    [drive_path] = glob.glob(f"{cluster.directory}/nodes/{voters[2]}/metadata*")
    cluster.kill_process(f"node-{voters[2]}")
    cluster.launcher.run_command(
        "cp", "--sparse=always", drive_path, f"{cluster.directory}/old-drive"
    )
    cluster.start_node(voters[2])
    time.sleep(4)
    assert cluster.run_admin("wait-healthy --timeout 60")[0] == 0
    for node in voters[:2]:
        cluster.kill_process(f"node-{node}")
    wait_for_voters(cluster, voters[:2])
    for node in voters[2:]:
        assert cluster.run_admin(f"drain --node {node}")[0] == 0
    for node in voters[2:]:
        assert cluster.run_admin(f"drain --node {node} --wait")[0] == 0
    wait_for_voters(cluster, voters)
    write_files("late")
    time.sleep(10)
    cluster.kill_process(f"node-{voters[2]}")
    if not IS_CONTROL:
        os.rename(f"{cluster.directory}/old-drive", drive_path)
    for start_index in range(4):
        for node in voters[:3]:
            cluster.kill_process(f"node-{node}")
            cluster.start_node(node)
            time.sleep(5 * bool(start_index))
        time.sleep(15)
        outcomes = collections.Counter(
            (name.rstrip("0123456789"), check_file(f"{cluster.mounts[1]}/{name}", data))
            for name, data in contents.items()
        )
        status = cluster.get_status()
        log(
            dict(outcomes),
            status["health"],
            {key: status["shards"][0][key] for key in ("term", "voters")},
        )
        if any(outcome != "intact" for _, outcome in outcomes):
            return (
                f"fsynced and renamed files: {dict(outcomes)}; fsck:"
                f" {cluster.run_admin('fsck')[1].splitlines()[-1]}"
            )


run_scenario(check_cluster, drive_size="64MiB", shards=1, node_grace_period="8s")

# Bug: K684
"""Three old metadata drives undo no rename while its fourth holder runs and answers.

Node 4 is down while a shard grows and a file is renamed. After a power cut, the metadata drives of
nodes 0 to 2 have their state from before. Node 3 has everything. It gets a few percent of the CPU
time while it loads its snapshot, which stands for a large shard. With
--control, node 3 loads its snapshot at full speed.
"""

import os
import signal
import time

from harness.calls import call_with_timeout, start_thread, wait_until
from harness.cluster import log
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OLD_NODES, THREAD_COUNT, ATTRIBUTE_COUNT, SLOW_SECONDS = (0, 1, 2), 8, 3000, 16


def write_attributes(prefix):
    for index in range(ATTRIBUTE_COUNT // THREAD_COUNT):
        os.mknod(f"{prefix}-{index}")
        os.setxattr(f"{prefix}-{index}", "user.value", os.urandom(60_000))


def throttle_process(pid):
    deadline = time.monotonic() + SLOW_SECONDS
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.001)


def check_rename(cluster):
    first, second = cluster.mounts
    write_file(f"{first}/checkpoint", b"old")
    write_file(f"{first}/checkpoint.tmp", b"new")
    time.sleep(3)
    cluster.kill_nodes([4])
    paths = [cluster.get_drive_path(node, "metadata") for node in OLD_NODES]
    for node, path in zip(OLD_NODES, paths, strict=True):
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
        check_command("cp", "--sparse=always", path, f"{path}.old")
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    os.mkdir(f"{first}/large")
    prefixes = [f"{first}/large/{index}" for index in range(THREAD_COUNT)]
    for future in [start_thread(write_attributes, prefix) for prefix in prefixes]:
        future.result(150)
    time.sleep(3)
    os.rename(f"{first}/checkpoint.tmp", f"{first}/checkpoint")
    log("the rename has completed")
    time.sleep(8)
    cluster.cut_power(cluster.nodes)
    for path in paths:
        os.rename(f"{path}.old", path)
    start_count = cluster.read_log("node-3").count("listening")
    cluster.start_nodes(cluster.nodes)
    wait_until(lambda: cluster.read_log("node-3").count("listening") > start_count, 30, 0.005)
    if not IS_CONTROL:
        throttle_process(cluster.get_pid("node-3"))
    cluster.run_admin("wait-healthy --timeout 15")
    names = sorted(call_with_timeout(os.listdir, second, timeout=30))
    content = call_with_timeout(read_file, f"{second}/checkpoint", timeout=30)
    log(f"names={names} content={content} status={cluster.format_status()}")
    if content != b"new":
        return f"the completed rename was undone: names={names} content={content}"
    return None


run_scenario(check_rename, drives_per_node=1, nodes=5, shards=1, metadata_drive_size="1GiB")

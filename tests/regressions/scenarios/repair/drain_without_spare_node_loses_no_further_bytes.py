# Bug: K11
"""On ten nodes, drains a dead node while one codeword has two further corrupt blocks, and compares
the lost bytes.

--control has an eleventh node.
"""

import json
import os
import re
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

BLOCK_PAYLOAD_BYTES = 4080


def is_readable(path, offset):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    try:
        return bool(os.pread(descriptor, BLOCK_PAYLOAD_BYTES, offset))
    except OSError:
        return False
    finally:
        os.close(descriptor)


def check_cluster(cluster):
    cluster.change_settings({"grace_period": "10s"})
    cluster.restart_cluster()
    cluster.dataset.write_files({"file": 30_000_000})
    time.sleep(3)
    layout = cluster.run_admin(f"file-info {cluster.mounts[0]}/file")[1].split("8+2, sealed")[1]
    (dead_node, _), *columns = re.findall(r"^\d +(\d+) +\w{16} +(\d+) ", layout, re.M)[:3]
    cluster.stop_processes(["mount-0"])
    cluster.restart_cluster()
    cluster.kill_nodes([dead_node])
    for node, zone in columns:
        cluster.check_admin(
            f"drive-fault --node {node} --drive 0 bit-flip:{zone}:20:{100 * int(node)}"
        )
    code, _ = cluster.log_admin(f"drain --node {dead_node} --wait", 100)
    cluster.log_admin("status")
    cluster.log_admin("fsck")
    report = json.JSONDecoder().raw_decode(cluster.run_admin("fsck --json")[1])[0]
    ranges = report["lost_ranges"]["/file"]
    fsck_bytes, status_bytes = (
        sum(item["end"] - item["start"] for item in ranges),
        cluster.get_status()["lost_bytes"],
    )
    # The codeword's blocks in columns 0, 1 and 2 are one cell apart.
    cell_bytes = ranges[-1]["start"] - ranges[-2]["start"]
    offsets = [ranges[-1]["start"] - index * cell_bytes for index in (2, 1, 0)]
    unreadable_offsets = [
        offset
        for offset in offsets
        if not call_with_timeout(is_readable, f"{cluster.mounts[0]}/file", offset, timeout=60)
    ]
    log("reads fail at the offsets", unreadable_offsets)
    actual_bytes = len(unreadable_offsets) * BLOCK_PAYLOAD_BYTES
    has_bug = code == 124 or min(status_bytes, fsck_bytes) < actual_bytes
    if has_bug:
        return (
            f"{actual_bytes} bytes are unreadable; status counts {status_bytes} and fsck"
            f" {fsck_bytes}; the drain {'did not end within 100 s' if code == 124 else 'ended'}"
        )


run_scenario(check_cluster, mounts=1, nodes=11 if IS_CONTROL else 10, drives_per_node=1, shards=1)

# Bug: K601
"""A read returns the bytes of another file, without an error.

1. A host loses its network in the middle of a stripe, which has reached only one column.
2. Another mount reads older small files of that column. Its window includes the unfinished stripe.
3. That column's node restarts with a data drive from just before the stripe. The segment resumes,
   and grants the same blocks again.
4. New small files are written there and closed. The reader takes their blocks from its window.

With --bit-flip, the drive is current, and the stripe's first block is corrupt instead.
With --control, the node restarts with its current and intact drive.
With --no-early-read, step 2 is left out, which is a second control.
"""

import os
import re
import signal
import struct
import sys
import time

from harness.calls import call_with_timeout, wait_until
from harness.cluster import log
from harness.commands import check_command
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, FILE_BYTES = 40, 4 * 4080
HAS_BIT_FLIP = "--bit-flip" in sys.argv
ZONE_TABLE_OFFSET = 8192
UNFINISHED_DATA = generate_bytes("unfinished", FILE_COUNT * FILE_BYTES)


def publish_files(mount, directory):
    """The rename commits all files together, so that they share one 8+2 stripe."""
    os.mkdir(temporary_path := f"{mount}/{directory}.tmp")
    descriptors = []
    for index in range(FILE_COUNT):
        descriptors.append(os.open(f"{temporary_path}/{index}", os.O_CREAT | os.O_WRONLY))
    for index, descriptor in enumerate(descriptors):
        os.write(descriptor, generate_bytes(f"{directory}/{index}", FILE_BYTES))
    os.rename(temporary_path, f"{mount}/{directory}")
    for descriptor in descriptors:
        os.fsync(descriptor)
        os.close(descriptor)


def find_wrong_files(mount, directory):
    """Return the actual contents by name."""
    names = [f"{directory}/{index}" for index in range(FILE_COUNT)]
    contents = {name: read_file(f"{mount}/{name}") for name in names}
    return {
        name: data for name, data in contents.items() if data != generate_bytes(name, FILE_BYTES)
    }


def count_written_blocks(path, zone):
    with open(path, "rb") as file:
        return struct.unpack("<I", os.pread(file.fileno(), 4, ZONE_TABLE_OFFSET + 4 * zone))[0]


def describe_file(cluster, name):
    output = cluster.check_admin("file-info", f"{cluster.mounts[2]}/{name}")
    return re.search(r"^0 +\d+ +(0x\w+) +(\S+)", output, re.M).groups()


def check_reads(cluster):
    failing_mount, reader_mount, writer_mount = cluster.mounts
    publish_files(writer_mount, "old")
    (columns,) = cluster.list_segments(["old/20"]).values()
    leader = cluster.get_status()["shards"][0]["leader"]
    column = next(column for column in columns[:8] if column.node != leader)
    node, path = column.node, cluster.get_drive_path(column.node, 0)
    block_count = count_written_blocks(path, column.zone)
    check_command("cp", "--sparse=always", path, f"{path}.old")
    log("old/20 is at", describe_file(cluster, "old/20"), "and the column is on node", node)

    if os.fork() == 0:
        time.sleep(1)
        write_file(f"{failing_mount}/unfinished", UNFINISHED_DATA)
        os._exit(0)
    group_id, port = cluster.get_group_id("mount-0"), cluster.network.ports[node]
    # Only the cells are lost at first, so that the mount still gets its grant.
    cluster.network.drop_packets([f"meta skgid {group_id} tcp dport != {port} meta length > 20000"])
    if not wait_until(lambda: count_written_blocks(path, column.zone) > block_count, 20, 0.005):
        raise RuntimeError("the stripe did not reach the column")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    cluster.network.isolate_mount("mount-0")

    if "--no-early-read" not in sys.argv:
        assert not call_with_timeout(find_wrong_files, reader_mount, "old")
    if HAS_BIT_FLIP and not IS_CONTROL:
        cluster.inject_fault(node, 0, f"bit-flip:{column.zone}:{block_count}:7")
    cluster.kill_nodes([node])
    if not (HAS_BIT_FLIP or IS_CONTROL):
        os.rename(f"{path}.old", path)
    cluster.start_node(node)
    time.sleep(3)

    call_with_timeout(publish_files, writer_mount, "new")
    wrong_files = call_with_timeout(find_wrong_files, reader_mount, "new")
    log("new/20 is at", describe_file(cluster, "new/20"), cluster.format_status())
    log("fsck:", cluster.run_admin("fsck"))
    return [
        f"{name} was synced and closed, but a read returns the bytes at offset "
        f"{UNFINISHED_DATA.find(data)} of another host's file"
        for name, data in wrong_files.items()
    ]


run_scenario(
    check_reads,
    mounts=3,
    shards=1,
    drives_per_node=1,
    zone_size="16MiB",
    drive_size="512MiB",
    metadata_drive_size="16MiB",
    has_network_faults=True,
)

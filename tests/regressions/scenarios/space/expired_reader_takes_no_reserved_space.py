# Possible violation: ^writing \d+ reserved bytes is pending after \d+ s$
# Bug: K901
"""An expired session's writes take no reserved space, also if it has the reserved file open.

With --control, it does not open that file.
"""

import multiprocessing
import os
import time

from harness.calls import Call, get_outcome, wait_until
from harness.cluster import log
from harness.files import KIB, MIB
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, CONTENT = 400, b"a" * 200 * KIB
RETURN_SECONDS, CALL_TIMEOUT = 8, 90


def buffer_and_sync(directory, connection):
    """Runs in a child process, so that no subprocess of the parent inherits the descriptors."""
    paths = [f"{directory}/buffered{index}" for index in range(FILE_COUNT)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
    connection.send("ready")
    connection.recv()
    if not IS_CONTROL:
        os.open(f"{directory}/reserved", os.O_RDONLY)
    connection.send(sum(os.write(descriptor, CONTENT) for descriptor in descriptors))
    connection.send(get_outcome(lambda: list(map(os.fsync, descriptors))))
    os._exit(0)


def write_range(descriptor, length_bytes):
    for _ in range(length_bytes // MIB):
        os.write(descriptor, b"b" * MIB)
    os.fsync(descriptor)


def check_reservation(cluster):
    length_bytes = int(0.93 * cluster.get_status()["available_bytes"])
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=buffer_and_sync, args=(cluster.mounts[0], child_connection), daemon=True
    ).start()
    connection.recv()
    descriptor = os.open(f"{cluster.mounts[1]}/reserved", os.O_CREAT | os.O_WRONLY)
    # Only the data is delayed at first, so that the mount still gets its credit.
    group_id = cluster.get_group_id("mount-0")
    cluster.network.drop_packets([f"meta skgid {group_id} meta length > 20000"])
    connection.send("write")
    if not connection.poll(20):
        raise RuntimeError("the first mount did not accept its writes")
    accepted_bytes = connection.recv()
    cluster.network.isolate_mount("mount-0")
    assert wait_until(
        lambda: get_outcome(os.posix_fallocate, descriptor, 0, length_bytes) == "ok", CALL_TIMEOUT
    )
    log(f"accepted_bytes={accepted_bytes}, reserved_bytes={length_bytes}")
    cluster.network.remove_partitions()
    time.sleep(RETURN_SECONDS)

    outcome = Call(write_range, descriptor, length_bytes).wait_for_outcome(CALL_TIMEOUT)
    log(cluster.format_status())
    if outcome != "ok":
        return f"writing {length_bytes} reserved bytes is {outcome} after {CALL_TIMEOUT} s"
    os.ftruncate(descriptor, 0)
    if (outcome := connection.recv() if connection.poll(CALL_TIMEOUT) else "pending") != "ok":
        return f"after a deletion, the fsync of {accepted_bytes} accepted bytes is {outcome}"
    for index in range(FILE_COUNT):
        with open(f"{cluster.mounts[1]}/buffered{index}", "rb") as file:
            if file.read() != CONTENT:
                return f"file {index} lacks its accepted bytes"


run_scenario(
    check_reservation,
    timeout=450,
    shards=1,
    drives_per_node=1,
    drive_size="48MiB",
    has_network_faults=True,
)

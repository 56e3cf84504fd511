# Bug: K34
"""An open, unlinked file is deleted if it was published with O_TMPFILE and a link on another shard.

A producer writes an unnamed file, syncs it, links it into a queue directory and closes it. A
consumer on another mount opens the name, unlinks it, and reads the descriptor one second later. The
trigger is a loss of 5% of the packets between the two shards' leaders. With --control, none are
lost.
"""

import ctypes
import errno
import os
import random
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

DURATION, PAIR_COUNT, FILE_BYTES = 120, 16, 4000
LOSS_PERCENT = 5
AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400
libc = ctypes.CDLL(None, use_errno=True)


def link_descriptor(descriptor, path):
    if libc.linkat(
        AT_FDCWD, f"/proc/self/fd/{descriptor}".encode(), AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW
    ):
        raise OSError(ctypes.get_errno(), "linkat")


def check_open_files(cluster):
    producer, consumer = cluster.mounts
    names = call_with_timeout(create_shard_directories, producer, 2)
    participant, coordinator = [shard["leader"] for shard in cluster.get_status()["shards"]]
    if not IS_CONTROL:
        cluster.network.block_connections(
            [(f"node-{coordinator}", participant)], loss_percent=LOSS_PERCENT
        )
    deadline, outcomes = time.monotonic() + DURATION, []

    def list_failures():
        return [outcome for outcome in outcomes if outcome != "ok"]

    def transfer_files(index):
        while time.monotonic() < deadline and len(list_failures()) < 3:
            data, name = os.urandom(FILE_BYTES), f"{names[1]}/job_{index}"
            descriptor = os.open(f"{producer}/{names[0]}", os.O_TMPFILE | os.O_WRONLY)
            os.write(descriptor, data)
            os.fsync(descriptor)
            time.sleep(random.uniform(0.7, 1))
            link_descriptor(descriptor, f"{producer}/{name}")
            os.close(descriptor)
            descriptor = os.open(f"{consumer}/{name}", os.O_RDONLY)
            os.unlink(f"{consumer}/{name}")
            time.sleep(1)
            try:
                outcomes.append(
                    "ok" if os.read(descriptor, 2 * FILE_BYTES) == data else "wrong bytes"
                )
            except OSError as error:
                outcomes.append(errno.errorcode[error.errno])
            os.close(descriptor)

    calls = [Call(transfer_files, index) for index in range(PAIR_COUNT)]
    call_outcomes = {call.wait_for_outcome(deadline + 30 - time.monotonic()) for call in calls}
    if call_outcomes != {"ok"}:
        raise RuntimeError(f"the threads ended with {call_outcomes}")
    cluster.network.remove_partitions()
    log(f"read_count={len(outcomes)}")
    if failures := list_failures():
        return (
            f"{len(failures)} of {len(outcomes)} reads of an open, unlinked file failed: {failures}"
        )


run_scenario(check_open_files, drives_per_node=1, nodes=10, shards=2, has_network_faults=True)

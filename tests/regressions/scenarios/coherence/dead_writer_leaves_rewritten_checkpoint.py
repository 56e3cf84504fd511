# Bug: K39
"""A host is cut off during a checkpoint, and its rank is killed and reaped. After its session has
expired, the rank is restarted on another host, and writes, fsyncs and renames the same temporary
name. When the first host returns, its mount commits the dead process's bytes into the published
checkpoint. The control has no partition.
"""

import multiprocessing
import os
import time

from harness.cluster import log
from harness.files import MIB, read_file, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario


def run_first_rank(path, barrier):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_TRUNC)
    barrier.wait()
    barrier.wait()
    write_all(descriptor, b"A" * MIB)
    os.fsync(descriptor)
    time.sleep(100)


def check_cluster(cluster):
    paths, barrier, expected = (
        [f"{mount}/rank0.pt" for mount in cluster.mounts],
        multiprocessing.Barrier(2),
        b"B" * 4 * MIB,
    )
    rank = multiprocessing.Process(target=run_first_rank, args=(f"{paths[0]}.tmp", barrier))
    rank.start()
    barrier.wait()
    if not IS_CONTROL:
        cluster.network.isolate_mount("mount-0")
    deadline = time.monotonic() + 40
    barrier.wait()
    time.sleep(2)
    rank.kill()
    rank.join(100)
    assert rank.exitcode is not None, "the killed rank did not exit"
    log("the first rank has exited")
    time.sleep(max(0, deadline - time.monotonic()))
    write_file(f"{paths[1]}.tmp", expected)
    os.rename(f"{paths[1]}.tmp", paths[1])
    assert read_file(paths[2]) == expected
    log("the second rank's checkpoint is published and verified")
    if not IS_CONTROL:
        cluster.network.remove_partitions()
    for _ in range(20):
        time.sleep(1)
        if (actual := read_file(paths[2])) != expected:
            return (
                f"the fsynced and renamed checkpoint now has {actual.count(b'A')} bytes of the dead"
                f" process and {actual.count(b'B')} of its own"
            )


run_scenario(check_cluster, drive_size="64MiB", nodes=5, mounts=3, has_network_faults=True)

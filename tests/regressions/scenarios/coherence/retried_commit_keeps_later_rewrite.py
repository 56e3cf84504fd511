# Bug: K137
"""A host is cut off for a second while it writes a file of several stripes. Meanwhile another mount
rewrites, fsyncs and renames that file. The first commit of the earlier writes is refused, but its
repetition includes further stripes without a check, and they replace bytes of the published file.
No leader changes. The same happens after a long partition, if only an earlier change overlaps the
first stripe.

With --control the earlier writes fit into one stripe.
"""

import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import KIB, MIB, read_file, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 3


def check_short_partition(cluster):
    expected, violations = b"B" * 4 * MIB, []
    for index in range(ROUND_COUNT):
        paths = [f"{mount}/rank{index}.pt" for mount in cluster.mounts]
        descriptor = os.open(f"{paths[0]}.tmp", os.O_CREAT | os.O_WRONLY)
        cluster.network.isolate_mount("mount-0")
        write_all(descriptor, b"A" * (16 * KIB if IS_CONTROL else 4 * MIB))
        time.sleep(0.5)
        # It waits for the isolated mount's lease.
        rewrite = start_thread(write_file, f"{paths[1]}.tmp", expected)
        time.sleep(0.5)
        cluster.network.remove_partitions()
        rewrite.result()
        os.rename(f"{paths[1]}.tmp", paths[1])
        assert read_file(paths[2]) == expected
        time.sleep(4)
        outcome = get_outcome(os.close, descriptor)
        actual = read_file(paths[2])
        log(f"round {index}: close={outcome}, {actual.count(b'A')} earlier bytes")
        if actual != expected:
            violations.append(
                f"rank{index}.pt has {actual.count(b'A')} bytes of the earlier writer"
            )
    return violations


def check_long_partition(cluster):
    descriptors, expected = {}, b"B" * MIB
    for name in (f"shared{index}" for index in range(ROUND_COUNT)):
        descriptors[name] = os.open(f"{cluster.mounts[0]}/{name}", os.O_CREAT | os.O_WRONLY)
        write_file(f"{cluster.mounts[1]}/{name}", b"header")
    time.sleep(1)
    for descriptor in descriptors.values():
        # As the only remaining writer, the mount gets the lease of the whole file.
        os.pwrite(descriptor, b"A", 0)
    cluster.network.isolate_mount("mount-0")
    for descriptor in descriptors.values():
        write_all(descriptor, b"A" * (16 * KIB if IS_CONTROL else 1280 * KIB))
    time.sleep(8)
    for name in descriptors:
        with open(f"{cluster.mounts[1]}/{name}", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), expected, 512 * KIB)
            os.fsync(file)
    cluster.network.remove_partitions()
    violations = []
    for name, descriptor in descriptors.items():
        outcome = get_outcome(os.close, descriptor)
        count = read_file(f"{cluster.mounts[2]}/{name}")[512 * KIB :].count(b"A")
        log(f"{name}: close={outcome}, {count} earlier bytes")
        if count:
            violations.append(f"{name} has {count} bytes that were written 8 s before the fsync")
    return violations


def check_cluster(cluster):
    return check_short_partition(cluster) + check_long_partition(cluster)


run_scenario(check_cluster, timeout=130, drive_size="64MiB", mounts=3, has_network_faults=True)

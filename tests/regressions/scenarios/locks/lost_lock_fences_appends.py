# Bug: K147
"""An append under a lock file commits, and its fsync succeeds, while another mount holds that lock.

Each holder appends the next sequence number. In the control, the partition ends after 5 s.
"""

import fcntl
import os
import time

from harness.calls import Call
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def begin_transaction(mount):
    lock = os.open(f"{mount}/lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX)
    sequence = int(read_file(f"{mount}/log").split()[-1]) + 1
    return lock, os.open(f"{mount}/log", os.O_WRONLY | os.O_APPEND), sequence


def append_record(descriptor, sequence):
    os.write(descriptor, b"%d\n" % sequence)
    os.fsync(descriptor)


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    write_file(f"{first_mount}/log", b"1\n")
    lock, descriptor, sequence = begin_transaction(first_mount)
    cluster.network.isolate_mount("mount-0")
    first = Call(append_record, descriptor, sequence)
    second = Call(lambda: append_record(*begin_transaction(second_mount)[1:]))
    time.sleep(5) if IS_CONTROL else second.wait_for_outcome(90)
    cluster.network.remove_partitions()
    outcome = first.wait_for_outcome(60)
    Call(os.close, lock).wait_for_outcome(60)
    assert second.wait_for_outcome(60) == "ok"
    records = read_file(f"{second_mount}/log").split()
    if len(set(records)) < len(records):
        return f"the former holder's fsync returned {outcome}, and the log has {records}"


run_scenario(check_cluster, nodes=5, has_network_faults=True)

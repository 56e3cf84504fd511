# Bug: K184
"""The commit of a buffered write replaces the past or future modification time that another mount
has set after that write. A write after such a change, or before a `chmod`, must still set the time.

With --control, the write is fsynced at once.
"""

import os
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

SECOND_NS = 10**9


def set_time_with_write(path, time_ns):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"other")
    os.utime(descriptor, ns=(time_ns, time_ns))
    os.close(descriptor)


def set_time(path, time_ns):
    os.utime(path, ns=(time_ns, time_ns))


def check_change(path, other_path, change_time, time_ns):
    write_file(path, b"")
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"earlier", 100)
    if IS_CONTROL:
        os.fsync(descriptor)
    time.sleep(1)
    change_time(other_path, time_ns)
    os.fsync(descriptor)
    if not 0 <= (actual_ns := os.stat(other_path).st_mtime_ns) - time_ns <= 1:
        yield f"st_mtime_ns is {actual_ns} after {change_time.__name__}({time_ns})"
    change_time(other_path, time_ns)
    start_ns = time.time_ns()
    os.pwrite(descriptor, b"later", 100)
    os.chmod(other_path, 0o600)
    os.close(descriptor)
    if not start_ns <= (actual_ns := os.stat(other_path).st_mtime_ns) <= time.time_ns():
        yield f"st_mtime_ns is {actual_ns} after a write at {start_ns}"


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    return [
        violation
        for change_time in (set_time, set_time_with_write)
        for time_ns in (1000 * SECOND_NS, time.time_ns() + 1000 * SECOND_NS)
        for violation in check_change(*paths, change_time, time_ns)
    ]


run_scenario(check_cluster, nodes=5)

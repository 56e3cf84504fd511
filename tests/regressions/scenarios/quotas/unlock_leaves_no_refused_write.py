# Bug: K203
"""The unlock of a lock file succeeds although a quota has refused its holder's write to a log.

The next holder writes its record at the same end of the log. The refused write then commits without
the lock, and no call fails. In the control, the quota does not fill.
"""

import fcntl
import os
import time

from harness.calls import get_outcome
from harness.files import KIB, MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FIRST_RECORD, SECOND_RECORD = b"A" * 64 * KIB, b"B" * 16 * KIB


def open_files(directory):
    return [os.open(f"{directory}/{name}", os.O_CREAT | os.O_WRONLY) for name in ("lock", "log")]


def write_record(lock, log, record):
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.lseek(log, 0, os.SEEK_END)
    os.write(log, record)


def check_cluster(cluster):
    first_directory, second_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(first_directory)
    cluster.check_admin("quota set --path", first_directory, "--bytes", MIB)
    time.sleep(1.5)
    first_lock, first_log = open_files(first_directory)
    second_lock, second_log = open_files(second_directory)
    write_record(first_lock, first_log, FIRST_RECORD)
    filler = bytes(0 if IS_CONTROL else MIB - 32 * KIB)
    get_outcome(write_file, f"{second_directory}/filler", filler)
    outcome = get_outcome(fcntl.flock, first_lock, fcntl.LOCK_UN)
    os.unlink(f"{second_directory}/filler")
    time.sleep(1)
    if outcome != "ok":
        fcntl.flock(first_lock, fcntl.LOCK_UN)
    write_record(second_lock, second_log, SECOND_RECORD)
    fcntl.flock(second_lock, fcntl.LOCK_UN)
    outcomes = [get_outcome(os.fsync, log) for log in (first_log, second_log)]
    if (actual := read_file(f"{second_directory}/log")) != FIRST_RECORD + SECOND_RECORD:
        return (
            f"the unlock returned {outcome} and fsync {outcomes}, but the log has"
            f" {actual.count(b'A')} of the first record's {len(FIRST_RECORD)} bytes"
        )


run_scenario(check_cluster, nodes=5)

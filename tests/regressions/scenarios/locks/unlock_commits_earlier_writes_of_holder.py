# Bug: K615
"""The release of an exclusive lock commits its holder's writes to other files.

A producer appends a record to a data file, and then publishes its length in a locked index. With
--control, it appends after it has taken the lock.
"""

import fcntl
import os

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD, RECORD_COUNT = b"record\n", 20


def check_records(cluster):
    local, remote = cluster.mounts
    data = os.open(f"{local}/data", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    index = os.open(f"{local}/index", os.O_CREAT | os.O_RDWR)
    missing_count = 0
    for count in range(1, RECORD_COUNT + 1):
        if not IS_CONTROL:
            os.write(data, RECORD)
        fcntl.flock(index, fcntl.LOCK_EX)
        if IS_CONTROL:
            os.write(data, RECORD)
        os.pwrite(index, b"%8d" % (count * len(RECORD)), 0)
        fcntl.flock(index, fcntl.LOCK_UN)
        with open(f"{remote}/index", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            missing_count += len(read_file(f"{remote}/data")) < int(file.read())
    if missing_count:
        return f"{missing_count} of {RECORD_COUNT} records were missing for the next holder"


run_scenario(check_records)

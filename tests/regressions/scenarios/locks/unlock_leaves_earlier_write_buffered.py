# Bug: K615
"""An exclusive unlock commits its holder's writes to other files.

A process appends a record to `data`, then locks `index`, writes the record's end offset, and
unlocks. The next holder, on another mount, must find the record. There is no fault. `--control`
takes the lock before the append.
"""

import fcntl
import os

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 20


def check_unlock(cluster):
    first, second = cluster.mounts
    write_file(f"{first}/index", b"")
    write_file(f"{first}/data", b"")
    index = os.open(f"{first}/index", os.O_WRONLY)
    data = os.open(f"{first}/data", os.O_WRONLY | os.O_APPEND)
    failure_count = 0
    for round_index in range(1, ROUND_COUNT + 1):
        if IS_CONTROL:
            fcntl.flock(index, fcntl.LOCK_EX)
        os.write(data, b"x" * 100)
        fcntl.flock(index, fcntl.LOCK_EX)
        os.pwrite(index, b"%8d" % (100 * round_index), 0)
        fcntl.flock(index, fcntl.LOCK_UN)
        with open(f"{second}/index", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            expected, actual = int(file.read()), len(read_file(f"{second}/data"))
        failure_count += actual < expected
    log(f"last round: index has {expected}, data has {actual} bytes")
    if failure_count:
        return f"in {failure_count} of {ROUND_COUNT} rounds, data lacked a record after the unlock"


run_scenario(check_unlock, timeout=120)

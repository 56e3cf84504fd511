# Bug: K71
"""One process opens a file three times in a row, with the flock calls of HDF5: to read it, to
update it and to read it again.

The first pass fills the page cache. With --control, it reads only the first MiB.
"""

import contextlib
import fcntl
import os
import time

from harness.cluster import log
from harness.files import MIB, generate_bytes
from harness.scenario import IS_CONTROL, run_scenario

FILE_SIZE_MIB, ROUND_COUNT = 1024, 5


@contextlib.contextmanager
def open_locked(path, flags, lock_mode):
    descriptor = os.open(path, flags)
    try:
        fcntl.flock(descriptor, lock_mode | fcntl.LOCK_NB)
        yield descriptor
    finally:
        os.close(descriptor)


def check_reopening(cluster):
    path, block, failure_count = f"{cluster.mounts[0]}/dataset.h5", generate_bytes(0, MIB), 0
    with open(path, "wb") as file:
        for _ in range(FILE_SIZE_MIB):
            file.write(block)
    for round_index in range(ROUND_COUNT):
        time.sleep(2)
        with open_locked(path, os.O_RDONLY, fcntl.LOCK_SH) as descriptor:
            for _ in range(1 if IS_CONTROL else FILE_SIZE_MIB):
                os.read(descriptor, MIB)
        time.sleep(1)
        with open_locked(path, os.O_RDWR, fcntl.LOCK_EX) as descriptor:
            os.pwrite(descriptor, bytes([round_index]), 0)
        close_time = time.monotonic()
        try:
            with open_locked(path, os.O_RDONLY, fcntl.LOCK_SH):
                log(f"round {round_index}: locked")
        except BlockingIOError:
            failure_count += 1
            with open(path, "rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH)
            log(
                f"round {round_index}: EAGAIN; the lock ended {time.monotonic() - close_time:.3f} s"
                " after close"
            )
    log("load average", os.getloadavg())
    if failure_count != 0:
        return (
            f"flock failed with EAGAIN in {failure_count} of {ROUND_COUNT} rounds although no other"
            " descriptor was open"
        )


run_scenario(check_reopening, mounts=1)

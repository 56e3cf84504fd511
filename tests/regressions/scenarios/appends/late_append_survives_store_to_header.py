# Bug: K39
"""A delayed append is dropped because another mount has stored to the file's mapped header.

That mount has shortened the file before the append. The control changes the header with `pwrite`.
"""

import mmap
import os
import signal
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, RECORD, PAUSE_SECONDS = 100_000, b"A" * 100, 7


def test_late_append(cluster):
    paths = [f"{mount}/log" for mount in cluster.mounts]
    write_file(paths[1], bytes(2 * SIZE_BYTES))
    appender, mapper = os.open(paths[0], os.O_WRONLY | os.O_APPEND), os.open(paths[1], os.O_RDWR)
    header = mmap.mmap(mapper, mmap.PAGESIZE)
    os.ftruncate(mapper, SIZE_BYTES)
    time.sleep(1)
    os.write(appender, RECORD)
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(0.5)
    if IS_CONTROL:
        os.pwrite(mapper, b"B", 0)
    else:
        header[:1] = b"B"
    os.fsync(mapper)
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal("mount-0", signal.SIGCONT)
    outcome, tail = get_outcome(os.fsync, appender), read_file(paths[1])[SIZE_BYTES:]
    if outcome != "ok" or tail != RECORD:
        return f"fsync returned {outcome}; {len(tail)} of {len(RECORD)} appended bytes remain"


run_scenario(test_late_append, nodes=5)

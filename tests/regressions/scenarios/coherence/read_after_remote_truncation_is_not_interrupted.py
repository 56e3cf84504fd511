# Bug: K13
"""After another mount truncates a log, a read beside local appends fails with EINTR without any
signal. The control omits the truncation.
"""

import ctypes
import errno
import os
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    paths, libc, buffer = (
        [f"{mount}/log" for mount in cluster.mounts],
        ctypes.CDLL(None, use_errno=True),
        ctypes.create_string_buffer(MIB),
    )
    write_file(paths[0], b"x" * 100_000)
    os.utime(paths[0], (1e9, 1e9))
    time.sleep(0.5)
    reader, appender = os.open(paths[0], os.O_RDONLY), os.open(paths[0], os.O_WRONLY | os.O_APPEND)

    def append_records():
        while True:
            os.write(appender, b"record\n")
            time.sleep(0.001)

    start_thread(append_records)
    error_count = read_count = 0
    for _ in range(40):
        os.write(appender, b"x" * 100_000)
        os.fsync(appender)
        if not IS_CONTROL:
            os.truncate(paths[1], 0)
        for _ in range(10):
            os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED)
            # os.pread would repeat the call after EINTR.
            error_count += (
                libc.pread(reader, buffer, ctypes.c_size_t(8192), ctypes.c_long(0)) < 0
                and ctypes.get_errno() == errno.EINTR
            )
            read_count += 1
    log(f"{error_count} of {read_count} reads failed with EINTR")
    if error_count:
        return f"{error_count} of {read_count} reads failed with EINTR, and no signal was sent"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

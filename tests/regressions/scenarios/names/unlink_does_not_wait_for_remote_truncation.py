# Bug: K149
"""`unlink` of a link to a mapped file stalls for 500 ms, and readers with it, if another mount has
just shortened the file.

With --control, the other mount rewrites the file without changing its size.
"""

import mmap
import multiprocessing
import os
import random
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DURATION_SECONDS, STALL_SECONDS = 15, 0.49


def rewrite_file(path, reader_path, deadline):
    while time.monotonic() < deadline:
        if IS_CONTROL:
            write_file(path, os.urandom(30000), flags=0)
        else:
            write_file(path, os.urandom(random.randrange(4096, 30000)))
        read_file(reader_path)


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"." * 30000)
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
    deadline, durations = time.monotonic() + DURATION_SECONDS, []
    multiprocessing.Process(target=rewrite_file, args=(other_path, path, deadline)).start()
    while time.monotonic() < deadline:
        os.link(path, f"{path}.link")
        start_time = time.monotonic()
        os.unlink(f"{path}.link")
        durations.append(time.monotonic() - start_time)
    mapping.close()
    stall_count = sum(duration > STALL_SECONDS for duration in durations)
    log(description := f"{stall_count} of {len(durations)} unlinks took over {STALL_SECONDS} s")
    return description if stall_count > 2 else None


run_scenario(check_cluster, nodes=5)

# Bug: K2
"""A cached read beside O_TRUNC rewrites of the file returns zeros, although no version has a zero
byte. The control rewrites the file without O_TRUNC.
"""

import multiprocessing
import os
import random
import time

from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def run_reader(path, result):
    while True:
        descriptor = os.open(path, os.O_RDONLY)
        data = os.read(descriptor, MIB)
        os.close(descriptor)
        result[0] += 1
        if 0 in data:
            result[1:] = [len(data), data.index(0), data.count(0)]
            return


def run_stat_loop(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.fstat(descriptor)
        time.sleep(0.0002)


def check_cluster(cluster):
    paths, result = [f"{mount}/file" for mount in cluster.mounts], multiprocessing.RawArray("q", 4)

    def rewrite_file():
        write_file(
            paths[0], b"x" * random.randrange(100_000, 900_000), 0 if IS_CONTROL else os.O_TRUNC
        )
        # As cp -p does. A file with an old modification time is read through the page cache.
        os.utime(paths[0], (1e9, 1e9))

    rewrite_file()
    for path in paths:
        for target, arguments in [(run_reader, (path, result))] * 2 + [(run_stat_loop, (path,))]:
            multiprocessing.Process(target=target, args=arguments).start()
    deadline, rewrite_count = time.monotonic() + (30 if IS_CONTROL else 150), 0
    while time.monotonic() < deadline and not result[3]:
        rewrite_file()
        rewrite_count += 1
        time.sleep(random.random() * 0.004)
    log(f"{rewrite_count} rewrites, {result[0]} reads")
    if result[3]:
        return (
            f"the first read after an open returned {result[1]} bytes with {result[3]} zeros from"
            f" offset {result[2]}"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

# Bug: K122
"""Recovers shard 0 while a program writes in a directory whose name the recovery loses.

A file was also renamed over a name on shard 1. The recovery loses its inode and removes that name,
which one of its runs must print. --control stops the writer before the recovery.
"""

import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, get_shard


def check_cluster(cluster):
    root = cluster.mounts[0]
    result_path = f"{root}/{create_shard_directories(root, 2)[1]}/result"
    cluster.dataset.write_files({f"directory-{index}/file": 0 for index in range(1500)})
    listing = cluster.check_admin("metadata copy")
    write_file(f"{root}/temporary", b"confirmed")
    os.rename(f"{root}/temporary", result_path)
    assert get_shard(result_path) == 0
    for index in range(5000):
        os.mkdir(path := f"{root}/run-{index}")
        if get_shard(path) == 1:
            break
    descriptor, is_stopped = os.open(path, os.O_RDONLY), threading.Event()

    def create_files():
        while not is_stopped.wait(0.002):
            name = f"sample-{threading.get_ident()}-{time.time_ns()}"
            os.close(os.open(name, os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))

    writers = [ThreadPoolExecutor().submit(create_files) for _ in range(4)]
    if IS_CONTROL:
        is_stopped.set()
    cluster.replace_metadata_drives(re.search(r"shard 0 +yes +(\S+)", listing)[1].split(","))
    exit_status, output = cluster.run_admin("metadata recover --accept-loss")
    print(f"exit_status={exit_status}: {output[-600:]}")
    is_stopped.set()
    for writer in writers:
        writer.result(60)
    if exit_status != 0:
        output += cluster.check_admin("metadata recover --accept-loss")
    os.close(descriptor)
    print(listing, cluster.check_admin("metadata list"), sep="\n")
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    assert not os.path.lexists(result_path)
    if "/result" not in output:
        return "the recovery removed the name `result` without printing it"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2, drives_per_node=1)

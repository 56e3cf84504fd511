# Bug: K122
"""Recovers shard 0 while a program writes in a directory of shard 1 whose name the recovery loses.

--control stops the writer before the recovery.
"""

import concurrent.futures
import glob
import os
import re
import threading
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(1500)})
    listing = cluster.check_admin("metadata copy")
    for index in range(5000):
        os.mkdir(path := f"{cluster.mounts[0]}/run-{index}")
        if (inode := os.stat(path).st_ino) >> 52 == 1:
            break
    write_file(f"{path}/checkpoint", b"confirmed")
    descriptor, is_stopped = os.open(path, os.O_RDONLY), threading.Event()

    def create_files():
        while not is_stopped.wait(0.002):
            os.close(
                os.open(f"sample-{time.time_ns()}", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor)
            )

    writer = concurrent.futures.ThreadPoolExecutor().submit(create_files)
    if IS_CONTROL:
        is_stopped.set()
    cluster.replace_metadata_drives(re.search(r"shard 0 +yes +(\S+)", listing)[1].split(","))
    exit_status, output = cluster.log_admin("metadata recover --accept-loss")
    is_stopped.set()
    writer.result(60)
    if exit_status != 0:
        assert not IS_CONTROL and "stop the applications" in output, output
        cluster.check_admin("metadata recover --accept-loss")
    os.close(descriptor)
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    cluster.log_admin("fsck")
    paths = glob.glob(f"{cluster.mounts[0]}/lost+found-*/{inode}/checkpoint")
    if not paths:
        return f"the checkpoint on the intact shard has {len(paths)} paths"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

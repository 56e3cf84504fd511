# Bug: K176
"""A rename to another shard is in progress during the metadata copy, beside unrelated changes. The
file later loses its second hard link. The recovery leaves the old and the new name as hard links
without a notice, so a write to the old name destroys the renamed file.

With --control, the copy precedes the renames.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

FILE_COUNT, MOUNT_COUNT = 300, 4


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    source, target = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    indexes, is_copied, renamed_indexes = iter(range(FILE_COUNT)), threading.Event(), []

    def create_file(index):
        write_file(f"{source}/old{index}", b"model")
        os.link(f"{source}/old{index}", f"{target}/link{index}")

    def rename_files(mount):
        while not is_copied.is_set() and (index := next(indexes, None)) is not None:
            os.rename(f"{mount}/{names[1]}/old{index}", f"{mount}/{names[0]}/new{index}")
            renamed_indexes.append(index)

    def change_unrelated_file(mount):
        write_file(path := f"{mount}/{names[1]}/unrelated{threading.get_ident()}", b"")
        descriptor = os.open(path, os.O_RDONLY)
        while not is_copied.is_set():
            os.utime(descriptor)
        os.close(descriptor)

    with ThreadPoolExecutor(2 * MOUNT_COUNT) as pool:
        list(pool.map(create_file, range(FILE_COUNT)))
        time.sleep(8)  # The cleaner converts the staging segments.
        if IS_CONTROL:
            cluster.check_admin("metadata copy")
        functions = change_unrelated_file, rename_files
        futures = [pool.submit(item, mount) for item in functions for mount in cluster.mounts]
        time.sleep(0.05)
        if not IS_CONTROL:
            cluster.check_admin("metadata copy")
        is_copied.set()
        [future.result() for future in futures]
    for index in renamed_indexes:
        os.unlink(f"{target}/link{index}")
    cluster.stop_processes([f"mount-{index}" for index in range(MOUNT_COUNT)])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(cluster.check_admin("metadata recover --accept-loss")[-400:])
    cluster.start_mount()
    restored_indexes = [i for i in renamed_indexes if os.path.exists(f"{source}/old{i}")]
    log(f"{len(renamed_indexes)} renames, {len(restored_indexes)} old names restored")
    for index in restored_indexes:
        write_file(f"{source}/old{index}", b"the next run")
    if wrong := [i for i in restored_indexes if read_file(f"{target}/new{i}") != b"model"]:
        return f"writes to the old names have replaced the renamed files {wrong}"


run_scenario(check_cluster, mounts=MOUNT_COUNT, nodes=15, shards=2, drives_per_node=1)

# Bug: K76
"""Creations that are in flight when a shard reaches `shard_memory` fail with ENOSPC, although other
shards are empty.

With --control one process creates the files, so no creation is in flight at that moment.
"""

import errno
import multiprocessing
import os
import re

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard

NODE_COUNT = 5
PROCESS_COUNT = 1 if IS_CONTROL else 16
MAX_FILE_COUNT = 50_000


def create_files(directory):
    """Create files until one is placed on another shard. Return the number of ENOSPC errors before
    that.
    """
    error_count, shard = 0, get_shard(directory)
    for index in range(MAX_FILE_COUNT):
        try:
            with open(f"{directory}/{index}", "wb") as file:
                if get_shard(file.fileno()) != shard:
                    return error_count
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            error_count += 1
    raise RuntimeError("no file was placed on another shard")


def check_creations(cluster):
    cluster.kill_nodes(range(NODE_COUNT))
    for node in range(NODE_COUNT):
        path = f"{cluster.directory}/node-configs/node-{node}.toml"
        write_file(path, re.sub(rb"shard_memory.*", b'shard_memory = "2MiB"', read_file(path)))
    cluster.start_cluster()
    directories = []
    for index in range(1000):
        os.mkdir(path := f"{cluster.mounts[index % 2]}/{index}")
        if get_shard(path) == 0:
            directories.append(path)
        if len(directories) == PROCESS_COUNT:
            break
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        error_count = sum(pool.map(create_files, directories, chunksize=1))
        pool.close()
        pool.join()
    print(
        "memory of the shards:", [shard["memory_bytes"] for shard in cluster.get_status()["shards"]]
    )
    return [
        f"{error_count} creations of {PROCESS_COUNT} processes failed with ENOSPC, and later ones"
        " succeeded"
    ] * (error_count > 0)


run_scenario(check_creations, nodes=NODE_COUNT)

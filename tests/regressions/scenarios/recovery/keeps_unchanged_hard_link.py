# Bug: K121
"""A file with two hard links is renamed to another shard after the metadata copy. The recovery
replaces the name that nobody changed by a copy, and leaves the old and the new name as hard links
without a notice. A write to the old name then destroys the renamed file.

--control makes no hard link.
"""

import os
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

FILE_COUNT, FILE_BYTES = 16, 4_000_000


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    source, target = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    contents = {f"model-{index}": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
    for name, data in contents.items():
        write_file(f"{source}/{name}", data)
        if not IS_CONTROL:
            os.link(f"{source}/{name}", f"{target}/{name}.link")
    time.sleep(5)
    cluster.check_admin("metadata copy")
    for name in contents:
        os.rename(f"{source}/{name}", f"{target}/{name}.release")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(cluster.check_admin("metadata recover --accept-loss")[-700:])
    cluster.start_mount()
    expected = {f"{target}/{name}.release": data for name, data in contents.items()}
    assert all(read_file(path) == data for path, data in expected.items())
    for name in contents:
        write_file(f"{source}/{name}", b"the next run")
    if count := sum(read_file(path) != data for path, data in expected.items()):
        return f"{count} of {FILE_COUNT} renamed files are destroyed"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

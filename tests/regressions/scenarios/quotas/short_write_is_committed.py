# Bug: K143
"""At a quota, a `write` over a dirty page of a sparse file returns a count, but those bytes are
never committed. After the quota is raised, `fsync` succeeds without them.

With --control, no page is dirty, so the write fails.
"""

import mmap
import os
import time

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 16_384


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    write_file(f"{directory}/filler", bytes(MIB))
    write_file(f"{directory}/array", b"")
    os.truncate(f"{directory}/array", SIZE_BYTES)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB)
    time.sleep(1)
    with open(f"{directory}/array", "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        if not IS_CONTROL:
            mapping[5000] = 1
        try:
            count = file.write(b"N" * SIZE_BYTES)
        except OSError:
            count = 0
        cluster.check_admin("quota set --path", directory, "--bytes", 100 * MIB)
        time.sleep(3)
        os.fsync(file.fileno())
    if (actual := read_file(f"{other_directory}/array").count(b"N")) != count:
        return f"write returned {count} and fsync succeeded, but the file has {actual} of its bytes"


run_scenario(check_cluster, nodes=5)

# Bug: K7
"""A mount whose temporary directory is unusable has no base for the pages beyond 64 MiB. It drops
interleaved stores with ESTALE, and refused ones for good. The control keeps the directory.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

OFFSET = 80 * MIB


def check_cluster(cluster):
    os.mkdir(spill_directory := f"{cluster.scratch_directory}/spill")
    cluster.stop_processes(["mount-1"])
    cluster.start_mount(1, os.environ | {"TMPDIR": spill_directory})
    if not IS_CONTROL:
        os.rmdir(spill_directory)
    os.mkdir(directory := f"{cluster.mounts[0]}/team")
    paths = [f"{mount}/team/array" for mount in cluster.mounts]
    write_file(paths[0], b"." * (OFFSET + 4096))
    os.truncate(paths[0], OFFSET + 8192)
    mappings = [mmap.mmap(os.open(path, os.O_RDWR), 0) for path in paths]
    assert mappings[1][::4096].count(b".") == OFFSET // 4096 + 1
    for mapping, data in zip(mappings, (b"AAAA", b"BBBB"), strict=True):
        mapping[OFFSET + (data == b"BBBB") : OFFSET + 8 : 2] = data
    outcomes = [get_outcome(mapping.flush) for mapping in mappings]
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 1)
    mappings[1][-4:] = b"kept"
    outcomes.append(get_outcome(mappings[1].flush))
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 2 * OFFSET)
    outcomes.append(get_outcome(mappings[1].flush))
    content = os.pread(os.open(paths[0], os.O_RDONLY), 8192, OFFSET)
    if (outcomes, actual := content[:8] + content[-4:]) != (
        ["ok", "ok", "EDQUOT", "ok"],
        b"ABABABABkept",
    ):
        return f"msync returned {outcomes}, and the file has {actual} instead of ABABABABkept"


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

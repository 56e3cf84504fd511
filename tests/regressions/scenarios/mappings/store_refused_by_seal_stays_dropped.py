# Bug: K719
"""A store that a seal has dropped, with `EROFS` from `msync`, must never be committed.

After the unseal, the process stores to another byte of that page. The control only loads it.
"""

import mmap
import os

from harness.calls import get_outcome
from harness.commands import check_success
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD, LATER_OFFSET = b"dropped", 2000


def check_cluster(cluster) -> str | None:
    directory, other_directory = (f"{mount}/tree" for mount in cluster.mounts)
    os.mkdir(directory)
    write_file(f"{directory}/file", b"." * mmap.PAGESIZE)
    mapping = mmap.mmap(os.open(f"{directory}/file", os.O_RDWR), 0)
    check_success(cluster.run_binary("tree", "seal", other_directory))
    mapping[: len(RECORD)] = RECORD
    assert get_outcome(mapping.flush) == "EROFS"
    expected = read_file(f"{other_directory}/file")[: len(RECORD)]
    check_success(cluster.run_binary("tree", "unseal", other_directory))

    # A fault on a dropped range can raise SIGBUS (K443), so a child accesses the page.
    if (pid := os.fork()) == 0:
        if IS_CONTROL:
            mapping.read(LATER_OFFSET)
        else:
            mapping[LATER_OFFSET] = 1
        get_outcome(mapping.flush)
        os._exit(0)
    os.waitpid(pid, 0)
    if (actual := read_file(f"{other_directory}/file")[: len(RECORD)]) != expected:
        return f"after a store to another byte, the file starts with {actual}, expected {expected}"
    return None


run_scenario(check_cluster, nodes=5)

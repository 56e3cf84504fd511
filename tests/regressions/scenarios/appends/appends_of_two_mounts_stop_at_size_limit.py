# Bug: K715
"""Two mounts append in turns until the file has 1 PiB. `write` must refuse what does not fit.

Each accepted append must then commit. The control appends through one mount.
"""

import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

INITIAL_SIZE_BYTES, RECORDS = (1 << 50) - 10, [b"aaa", b"bbb", b"ccc", b"ddd", b"ee", b"f", b"g"]
EXPECTED = (["ok"] * 3 + ["EFBIG"] * 2 + ["ok", "EFBIG"], ["ok"] * 2, b"aaabbbcccf")


def check_cluster(cluster) -> str | None:
    paths = [f"{cluster.mounts[0 if IS_CONTROL else index]}/file" for index in range(2)]
    write_file(paths[0], b"")
    descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
    os.truncate(paths[0], INITIAL_SIZE_BYTES)
    actual = (
        [get_outcome(os.write, descriptors[index % 2], data) for index, data in enumerate(RECORDS)],
        [get_outcome(os.fsync, descriptor) for descriptor in descriptors],
        os.pread(os.open(paths[0], os.O_RDONLY), 10, INITIAL_SIZE_BYTES),
    )
    if actual != EXPECTED:
        return f"the writes, the fsyncs and the content are {actual}, expected {EXPECTED}"
    return None


run_scenario(check_cluster, nodes=5)

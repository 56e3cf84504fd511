# Bug: K1
"""Two mounts append records of several requests with RWF_APPEND, through cached and direct
descriptors. Each record must be in the file exactly once, and whole.
"""

import os
import re

from harness.calls import start_thread
from harness.files import MIB, read_file, write_file
from harness.scenario import run_scenario

RECORD_SIZES_BYTES = [10, 5000, 5000, MIB + 1, MIB + 1, 3, 4096, 70_000] * 2


def append_records(descriptor, letter):
    for size_bytes in RECORD_SIZES_BYTES:
        buffers = [letter * (size_bytes - 1), b"\n"]
        assert os.pwritev(descriptor, buffers, 0, os.RWF_APPEND | os.RWF_DSYNC) == size_bytes
    os.close(descriptor)


def check_cluster(cluster):
    problems = []
    for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DIRECT):
        paths = [f"{mount}/log{flags}" for mount in cluster.mounts]
        write_file(paths[0], b"")
        writers = list(zip([os.open(path, flags) for path in paths], (b"a", b"b"), strict=True))
        for future in [start_thread(append_records, *writer) for writer in writers]:
            future.result()
        for path in paths:
            content = read_file(path)
            for pattern in (b"a+\n?", b"b+\n?"):
                sizes_bytes = [len(record) for record in re.findall(pattern, content)]
                if sizes_bytes != RECORD_SIZES_BYTES:
                    problems.append(f"{path} has records of {sizes_bytes} bytes")
    return "; ".join(problems)


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

# Bug: K39
"""A buffered write replaces another mount's later, fsynced write, if its writer has continued at
the next offset. The control omits that second write.
"""

import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 100


def test_write_order(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    write_file(paths[0], bytes(2 * RECORD_BYTES))
    first, second = (os.open(path, os.O_WRONLY) for path in paths)
    os.write(first, b"A" * RECORD_BYTES)
    time.sleep(0.2)
    os.write(second, b"B" * RECORD_BYTES)
    os.fsync(second)
    os.close(second)
    time.sleep(0.2)
    if not IS_CONTROL:
        os.write(first, b"C" * RECORD_BYTES)
    os.close(first)
    actual = read_file(paths[1])[:RECORD_BYTES]
    if actual != b"B" * RECORD_BYTES:
        return f"an earlier write replaced the fsynced record: actual={actual[:4]}"


run_scenario(test_write_order, nodes=5)

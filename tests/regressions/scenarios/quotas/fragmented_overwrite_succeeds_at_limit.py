# Bug: K75
"""At a limit, an overwrite fails with EDQUOT if its range has more extents than one `GetExtents`
page.

With --control the records are written in order, so the file has few extents.
"""

import errno
import os

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 64


def check_overwrite(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota", "set", "--path", root, "--bytes", MIB)
    with open(f"{root}/index", "wb", buffering=0) as file:
        pass_count = 1 if IS_CONTROL else 2
        for pass_index in range(pass_count):
            for offset in range(pass_index * RECORD_BYTES, MIB, pass_count * RECORD_BYTES):
                os.pwrite(file.fileno(), b"x" * RECORD_BYTES, offset)
            os.fsync(file.fileno())
        try:
            os.pwrite(file.fileno(), b"y" * MIB, 0)
            os.fsync(file.fileno())
        except OSError as error:
            return [f"an overwrite that adds no byte fails with {errno.errorcode[error.errno]}"]
    return []


run_scenario(check_overwrite)

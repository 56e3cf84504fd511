# Bug: K334
"""A program writes temporary files without a name, one at a time, and each fits its quota. A write
fails with EDQUOT, because the previous file still counts after its close.

With --control the program waits 2 s after each close.
"""

import errno
import os
import tempfile
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 6
FILE_MIB = 8


def check_temporary_files(cluster):
    os.mkdir(root := f"{cluster.mounts[0]}/team")
    cluster.check_admin("quota", "set", "--path", root, "--bytes", "12MiB")
    for index in range(FILE_COUNT):
        try:
            with tempfile.TemporaryFile(dir=root, buffering=0) as file:
                for _ in range(FILE_MIB):
                    file.write(b"x" * MIB)
                    os.fsync(file.fileno())
        except OSError as error:
            return [f"file {index} failed with {errno.errorcode[error.errno]}"]
        time.sleep(2 * IS_CONTROL)
    return []


run_scenario(check_temporary_files)

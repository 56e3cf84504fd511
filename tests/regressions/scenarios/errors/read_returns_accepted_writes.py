# Bug: K42
"""A process extends and overwrites a file, and reads it back 5 s later. Another writer has used up
the quota since its open.

With --control, the other writer leaves 1 MiB.
"""

import contextlib
import os
import time

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_SIZE = 8192


def check_read(cluster):
    directory = f"{cluster.mounts[0]}/run"
    os.mkdir(directory)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 4 * MIB)
    write_file(f"{directory}/table", b"o" * PAGE_SIZE)
    descriptor = os.open(f"{directory}/table", os.O_RDWR)
    write_file(f"{directory}/checkpoint", bytes((3 if IS_CONTROL else 4) * MIB - PAGE_SIZE))
    try:
        for offset in (PAGE_SIZE, 0):
            os.pwrite(descriptor, b"n" * PAGE_SIZE, offset)
        time.sleep(5)
        actual = os.pread(descriptor, 2 * PAGE_SIZE, 0)
    except OSError as error:
        print(f"a call reported the failure: {error}")
        return None
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    if actual != b"n" * 2 * PAGE_SIZE:
        return (
            f"no call has failed, but pread returns {len(actual)} of {2 * PAGE_SIZE} bytes, and"
            f" {actual.count(b'o')} are old"
        )


run_scenario(check_read, mounts=1)

# Bug: K662
"""At a quota's limit, writes get EDQUOT.

In a tree with a quota of 2 MiB, a program reserves 1 MiB with FALLOC_FL_KEEP_SIZE, and appends
records of 512 KiB until one fails. The file must stay within the quota. There is no fault.
`--control` leaves out the reservation.
"""

import ctypes
import os

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FALLOC_FL_KEEP_SIZE, QUOTA_BYTES, RECORD = 1, 2 * MIB, b"x" * (MIB // 2)


def check_quota(cluster):
    first, second = cluster.mounts
    os.mkdir(f"{first}/team")
    cluster.check_admin(f"quota set --path {first}/team --bytes {QUOTA_BYTES // MIB}MiB")
    descriptor = os.open(f"{first}/team/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    if not IS_CONTROL:
        arguments = FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(MIB)
        assert LIBC.fallocate(descriptor, *arguments) == 0
    while (outcome := get_outcome(os.write, descriptor, RECORD)) == "ok":
        pass
    assert outcome == "EDQUOT", outcome
    os.close(descriptor)
    size_bytes = os.stat(f"{second}/team/log").st_size
    log(f"the file has {size_bytes / MIB} MiB\n{cluster.check_admin('quota list')}")
    if size_bytes > QUOTA_BYTES:
        return f"appends put {size_bytes / MIB} MiB into a tree with a quota of 2 MiB"


run_scenario(check_quota, timeout=120, drive_size="4GiB", zone_size="64MiB", scale=4)

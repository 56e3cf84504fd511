# Bug: K662
"""`write` itself returns ENOSPC, and accepted bytes are committed.

64 logs each reserve 1 MiB with FALLOC_FL_KEEP_SIZE. The cluster then fills up. In turn, each log
gets appends of 512 KiB until one fails, and is closed. That must end within TIMEOUT. There is no
fault. `--control` writes the same bytes at explicit offsets.
"""

import ctypes
import os

from harness.calls import Call, get_outcome
from harness.cluster import log
from harness.files import MIB, fill_drives
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FALLOC_FL_KEEP_SIZE, LOG_COUNT, RECORD, TIMEOUT = 1, 64, b"x" * (MIB // 2), 75


def check_writers(cluster):
    first, second = cluster.mounts
    flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND * (not IS_CONTROL)
    descriptors = [os.open(f"{first}/log{index}", flags) for index in range(LOG_COUNT)]
    for descriptor in descriptors:
        arguments = FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(MIB)
        assert LIBC.fallocate(descriptor, *arguments) == 0
    fill_drives(second)
    accepted_bytes, states = [0] * LOG_COUNT, ["write"] * LOG_COUNT

    def write_log(index):
        while get_outcome(os.write, descriptors[index], RECORD) == "ok":
            accepted_bytes[index] += len(RECORD)
        states[index] = "close"
        os.close(descriptors[index])
        states[index] = "done"

    log("available:", cluster.get_status()["available_bytes"])
    for index in range(LOG_COUNT):
        if (outcome := Call(write_log, index).wait_for_outcome(TIMEOUT)) != "ok":
            committed_bytes = os.stat(f"{second}/log{index}").st_size
            log(f"{sum(accepted_bytes) / MIB} MiB accepted in all;", cluster.format_status())
            return (
                f"`{states[index]}` of log {index} is {outcome} after {TIMEOUT} s, with"
                f" {accepted_bytes[index]} bytes accepted and {committed_bytes} committed"
            )
    log(f"{sum(accepted_bytes) / MIB} MiB accepted in all")


run_scenario(check_writers, timeout=280, drive_size="64MiB")

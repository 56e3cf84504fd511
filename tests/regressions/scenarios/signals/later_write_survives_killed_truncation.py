# Bug: K606
"""A truncation by a killed process does not remove bytes that are synced after its exit.

Two mounts write disjoint ranges of `shared`. While the second is paused for 5 s, a process on the
first truncates that file and is killed. An earlier truncation of another file also waits. With
--control, it does not exist.
"""

import os
import signal
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"written after the exit"


def start_process(function, *arguments):
    if (pid := os.fork()) == 0:
        os.closerange(3, 256)
        function(*arguments)
        os._exit(0)
    return pid


def hold_ranges(mount):
    for name in ("other", "shared"):
        descriptor = os.open(f"{mount}/{name}", os.O_WRONLY)
        os.pwrite(descriptor, b"b", 12000)
        os.fsync(descriptor)
    time.sleep(300)


def check_record(cluster):
    local, paused, third = cluster.mounts
    for name in ("other", "shared"):
        write_file(f"{local}/{name}", b"." * 16384)
    start_process(hold_ranges, paused)
    time.sleep(2)
    descriptor = os.open(f"{local}/shared", os.O_WRONLY)
    os.pwrite(descriptor, b"a" * len(RECORD), 0)
    os.fsync(descriptor)
    # The first writer of each mount has made the other release its lease of the whole file.
    start_process(hold_ranges, paused)
    time.sleep(2)

    cluster.send_signal("mount-1", signal.SIGSTOP)
    if not IS_CONTROL:
        Call(os.truncate, f"{local}/other", 0)
    time.sleep(0.5)
    pid = start_process(os.truncate, f"{local}/shared", 0)
    time.sleep(0.5)
    os.kill(pid, signal.SIGTERM)
    assert os.waitpid(pid, 0)[1] == signal.SIGTERM
    os.pwrite(descriptor, RECORD, 0)
    os.fsync(descriptor)
    assert read_file(f"{third}/shared").startswith(RECORD)
    log("the process has exited, and a third mount reads the synced record")
    time.sleep(2)
    cluster.send_signal("mount-1", signal.SIGCONT)
    time.sleep(3)
    if not (actual := read_file(f"{third}/shared")).startswith(RECORD):
        return f"the synced record is gone, and the file has {len(actual)} bytes"


run_scenario(check_record, mounts=3)

# Bug: K276
"""A fill of a mapped file's last page waits for another mount, which has written to that page.
Beside it, the file is extended and an `fstat` sees the other mount's size. A call then fails with
ESTALE. With --control, the fill ends first.
"""

import concurrent.futures
import mmap
import multiprocessing
import os
import signal
import time

from harness.calls import get_outcome, start_thread, wait_until
from harness.extension_races import EXTENSIONS, RECORD_BYTES
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

CALL_NAMES = 4 * list(EXTENSIONS)
FILE_COUNT = len(CALL_NAMES)
# It exceeds the mount's timeouts for a holder of the inode's lock.
PAUSE_SECONDS = 2.5


def store_repeatedly(header, start_event, stop_event):
    start_event.wait()
    while not stop_event.is_set():
        header[0] = (header[0] + 1) % 256
        time.sleep(0)


def is_waiting_for_page(process):
    function = read_file(f"/proc/{process.pid}/wchan")
    return any(name in function for name in (b"folio", b"page", b"request_wait"))


def check_cluster(cluster):
    start_event, stop_event = multiprocessing.Event(), multiprocessing.Event()
    descriptors, processes = [], []
    for index in range(FILE_COUNT):
        write_file(path := f"{cluster.mounts[0]}/{index}", b"A" * RECORD_BYTES)
        descriptors.append(os.open(path, os.O_RDWR))
        header = mmap.mmap(descriptors[-1], RECORD_BYTES)
        assert header[0] == ord("A")
        arguments = header, start_event, stop_event
        processes.append(multiprocessing.Process(target=store_repeatedly, args=arguments))
        processes[-1].start()
    for index in range(FILE_COUNT):
        writer = os.open(f"{cluster.mounts[1]}/{index}", os.O_WRONLY)
        os.pwrite(writer, b"B" * RECORD_BYTES, RECORD_BYTES)
        os.fsync(writer)
    if not IS_CONTROL:
        cluster.send_signal("mount-1", signal.SIGSTOP)
    try:
        start_event.set()
        wait_until(lambda: all(map(is_waiting_for_page, processes)), 2)
        calls = [
            start_thread(get_outcome, EXTENSIONS[name], descriptor)
            for name, descriptor in zip(CALL_NAMES, descriptors, strict=True)
        ]
        concurrent.futures.wait(calls, 0.2)
        calls += [start_thread(get_outcome, os.fstat, descriptor) for descriptor in descriptors]
        concurrent.futures.wait(calls, PAUSE_SECONDS)
    finally:
        cluster.send_signal("mount-1", signal.SIGCONT)
    outcomes = [call.result(120) for call in calls]
    stop_event.set()
    for process in processes:
        process.join()
    outcomes += [get_outcome(os.fsync, descriptor) for descriptor in descriptors]
    if errors := [outcome for outcome in outcomes if outcome != "ok"]:
        return f"{len(errors)} calls on {FILE_COUNT} files returned {errors[0]}"
    expected = b"B" * RECORD_BYTES
    contents = [read_file(f"{cluster.mounts[1]}/{index}") for index in range(FILE_COUNT)]
    if count := sum(content[RECORD_BYTES : 2 * RECORD_BYTES] != expected for content in contents):
        return f"{count} of {FILE_COUNT} files lost fsynced bytes"


run_scenario(check_cluster, nodes=5, drive_model="none")

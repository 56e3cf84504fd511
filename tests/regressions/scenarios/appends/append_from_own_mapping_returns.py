# Bug: K687
"""An append from a mapping of the same file returns beside another mount's change.

The first mount appends the last 2 MiB of a file, from a shared mapping. The second writes one byte
at the end, or sets the modification time. With --control, the appender copies the bytes first.
"""

import mmap
import os
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT, TIMEOUT_SECONDS = 2 * MIB, 12, 75


def append_records(path):
    mapped, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        with mmap.mmap(mapped, 0) as mapping, memoryview(mapping)[-RECORD_BYTES:] as record:
            assert os.write(appender, bytes(record) if IS_CONTROL else record) == RECORD_BYTES


def write_last_byte(descriptor):
    os.pwrite(descriptor, b"y", os.fstat(descriptor).st_size)


def set_time(descriptor):
    os.utime(descriptor, (5, 5))


def repeat_change(change, path, appender):
    descriptor = os.open(path, os.O_WRONLY)
    while not appender.done():
        change(descriptor)
        time.sleep(0.01)


def append_in_process(path):
    """A page fault that waits must not hold the interpreter lock of the scenario."""
    if (pid := os.fork()) == 0:
        append_records(path)
        os._exit(0)
    return start_thread(lambda: os.waitpid(pid, 0)[1])


def check_calls(cluster):
    calls = {}
    for change in (write_last_byte, set_time):
        write_file(f"{cluster.mounts[0]}/{change.__name__}", b"x" * (RECORD_BYTES + 100))
    appenders = {
        change: append_in_process(f"{cluster.mounts[0]}/{change.__name__}")
        for change in (write_last_byte, set_time)
    }
    for change, appender in appenders.items():
        path = f"{cluster.mounts[1]}/{change.__name__}"
        calls[f"the append beside {change.__name__}"] = appender
        calls[change.__name__] = start_thread(repeat_change, change, path, appender)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline and not all(call.done() for call in calls.values()):
        time.sleep(0.2)
    start_time = time.monotonic()
    write_file(f"{cluster.mounts[0]}/other", b"z")
    log(f"another file took {time.monotonic() - start_time:.2f} s; {cluster.format_status()}")
    assert not any(call.result() for call in calls.values() if call.done())
    return [
        f"{name} has not returned after {TIMEOUT_SECONDS} s"
        for name, call in calls.items()
        if not call.done()
    ]


run_scenario(check_calls)

# Expected violation: ^(rename|unlink|unrelated create) took [\d.]+ s$
# Bug: K695
"""Renaming over a file, or unlinking it, never waits for another mount's writes.

A mount dies with buffered writes in two files. On a second mount, a write to each waits, as
documented. Then that mount renames a new file over the first, unlinks the second, and creates an
unrelated file beside it. `--control` leaves out the waiting writes.
"""

import os
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

MAX_DURATION = 10


def measure_call(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return round(time.monotonic() - start_time, 1)


def check_replacement(cluster):
    first, second = cluster.mounts
    for name in ("a", "b"):
        os.mkdir(f"{first}/{name}")
        write_file(f"{first}/{name}/file", b"old")
    write_file(f"{first}/a/new", b"new")
    for name in ("a", "b"):
        os.write(os.open(f"{second}/{name}/file", os.O_WRONLY), b"lost")
    cluster.kill_process("mount-1")
    for name in () if IS_CONTROL else ("a", "b"):
        start_thread(os.write, os.open(f"{first}/{name}/file", os.O_WRONLY), b"next")
    time.sleep(1)
    calls = {
        "rename": start_thread(measure_call, os.rename, f"{first}/a/new", f"{first}/a/file"),
        "unlink": start_thread(measure_call, os.unlink, f"{first}/b/file"),
    }
    time.sleep(1)
    calls["unrelated create"] = start_thread(measure_call, write_file, f"{first}/b/other", b"")
    durations = {name: call.result(100) for name, call in calls.items()}
    log(durations)
    return [f"{name} took {value} s" for name, value in durations.items() if value > MAX_DURATION]


run_scenario(check_replacement, timeout=180)

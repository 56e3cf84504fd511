# Bug: K680
"""Two busy mounts that truncate each other's file continue after a stall of the drives.

Each mount has a buffered write to one file, and opens the other file with O_TRUNC while the data
drives stall for 12 s. Both also run `chmod` on unrelated files. With --control, they run no
`chmod`.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

from harness.calls import Call, start_thread, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

STALL_SECONDS, THREAD_COUNT, TIMEOUT_SECONDS = 12, 12, 90


def inject_faults(cluster, fault):
    with ThreadPoolExecutor(6) as executor:
        for drive in (0, 1):
            list(executor.map(cluster.inject_fault, cluster.nodes, repeat(drive), repeat(fault)))


def change_modes(descriptor, counts, index, stop_event):
    while not stop_event.is_set():
        os.fchmod(descriptor, 0o600 + len(counts[index]) % 2)
        counts[index].append(None)


def check_calls(cluster):
    mounts, stop_event, counts = cluster.mounts, threading.Event(), ([], [])
    writers = [
        os.open(f"{mount}/output-{index}", os.O_CREAT | os.O_WRONLY)
        for index, mount in enumerate(mounts)
    ]
    unrelated = [
        (os.open(f"{mount}/unrelated-{index}-{number}", os.O_CREAT), index)
        for index, mount in enumerate(mounts)
        for number in range(0 if IS_CONTROL else THREAD_COUNT)
    ]
    for descriptor in writers:
        os.write(descriptor, b"committed")
        os.fsync(descriptor)
    inject_faults(cluster, f"stall:{STALL_SECONDS * 1000}")
    for descriptor in writers:
        os.write(descriptor, b"buffered")
    calls = {
        f"O_TRUNC on mount {index}": Call(
            os.open, f"{mount}/output-{1 - index}", os.O_WRONLY | os.O_TRUNC
        )
        for index, mount in enumerate(mounts)
    }
    time.sleep(0.2)
    for descriptor, index in unrelated:
        start_thread(change_modes, descriptor, counts, index, stop_event)
    time.sleep(STALL_SECONDS)
    stop_event.set()
    inject_faults(cluster, "clear")
    log(f"the stall has ended, after {[len(count) for count in counts]} calls of chmod")
    for index, mount in enumerate(mounts):
        calls[f"a create on mount {index}"] = Call(write_file, f"{mount}/new-{index}", b"x")
        calls[f"fsync on mount {index}"] = Call(os.fsync, writers[index])
    wait_until(lambda: all(call.future.done() for call in calls.values()), TIMEOUT_SECONDS)
    log(cluster.format_status())
    outcomes = {name: call.wait_for_outcome(0) for name, call in calls.items()}
    return [
        f"{name} is {outcome} {TIMEOUT_SECONDS} s after the stall"
        for name, outcome in outcomes.items()
        if outcome != "ok"
    ]


run_scenario(check_calls)

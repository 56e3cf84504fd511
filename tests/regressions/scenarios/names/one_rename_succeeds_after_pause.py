# Bug: K16
"""A mount is paused for 32 s between the kernel's two lookups of a rename. Another mount does the
same rename meanwhile, and both succeed. The control pauses for 5 s.
"""

import collections
import os
import signal
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT = 48


def check_cluster(cluster):
    numbers, is_done = [0] * THREAD_COUNT, threading.Event()

    def rename_token(mount, index, number):
        return get_outcome(os.rename, f"{mount}/{index}/{number}", f"{mount}/{index}/{number + 1}")

    def advance_token(index):
        outcomes = {}
        while not is_done.is_set():
            outcomes[numbers[index]] = rename_token(cluster.mounts[0], index, numbers[index])
            numbers[index] += 1
        return outcomes

    for index in range(THREAD_COUNT):
        os.mkdir(f"{cluster.mounts[1]}/{index}")
    for _ in range(4):
        is_done.clear()
        for index in range(THREAD_COUNT):
            numbers[index] += 2
            write_file(f"{cluster.mounts[1]}/{index}/{numbers[index]}", b"")
        futures = [start_thread(advance_token, index) for index in range(THREAD_COUNT)]
        time.sleep(1)
        cluster.send_signal("mount-0", signal.SIGSTOP)
        is_done.set()
        time.sleep(2)
        remote_outcomes = [
            (number, rename_token(cluster.mounts[1], index, number))
            for index, number in enumerate(numbers)
        ]
        time.sleep(3 if IS_CONTROL else 30)
        cluster.send_signal("mount-0", signal.SIGCONT)
        counts = collections.Counter(
            (future.result().get(number), outcome)
            for future, (number, outcome) in zip(futures, remote_outcomes, strict=False)
        )
        log(dict(counts))
        if counts["ok", "ok"]:
            return (
                f"for {counts['ok', 'ok']} of {THREAD_COUNT} names, the rename succeeded on both"
                " mounts"
            )


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

# Bug: K5
"""A thread that gets little CPU looks a directory up while another mount renames it. The old name
then resolves after the rename has returned. The control does not starve that thread.
"""

import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario


def run_poller(mount, number, processor):
    if processor is not None:
        os.sched_setaffinity(0, [processor])
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        get_outcome(os.stat, f"{mount}/d{number.value}")
        time.sleep(0.002 * (processor is None))


def occupy_processor(processor):
    os.sched_setaffinity(0, [processor])
    while True:
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            pass
        time.sleep(0.02)


def check_cluster(cluster):
    mount, remote_mount = cluster.mounts
    number, processor = multiprocessing.RawValue("i"), max(os.sched_getaffinity(0))
    os.mkdir(f"{mount}/d0")
    for selected in [None] + [None if IS_CONTROL else processor] * 8:
        multiprocessing.Process(target=run_poller, args=(mount, number, selected)).start()
    if not IS_CONTROL:
        multiprocessing.Process(target=occupy_processor, args=(processor,)).start()
    deadline = time.monotonic() + (20 if IS_CONTROL else 150)
    while time.monotonic() < deadline:
        time.sleep(0.5)
        os.rename(f"{remote_mount}/d{number.value}", f"{remote_mount}/d{number.value + 1}")
        rename_time = time.monotonic()
        while (delay := time.monotonic() - rename_time) < 0.7:
            if os.path.exists(f"{mount}/d{number.value}"):
                return (
                    f"the old name resolved {delay * 1000:.0f} ms after rename {number.value} had"
                    " returned"
                )
            time.sleep(0.01)
        number.value += 1


run_scenario(check_cluster, drive_size="64MiB", nodes=5)

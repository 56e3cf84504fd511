# Bug: K441
"""Another mount moves one link of a file back and forth between two names. An exchange of these
names, which never exist together, returns 0 if both lookups find the file.
"""

import ctypes
import errno
import os
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import run_scenario

AT_FDCWD, RENAME_EXCHANGE = -100, 2
DURATION_SECONDS = 15


def move_link(source: str, target: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        assert get_outcome(os.rename, source, target) in ("ok", "ENOENT")


def count_exchanges(first: str, second: str, stop_event: threading.Event) -> int:
    arguments = AT_FDCWD, first.encode(), AT_FDCWD, second.encode(), RENAME_EXCHANGE
    success_count = 0
    while not stop_event.is_set():
        if LIBC.renameat2(*arguments) == 0:
            success_count += 1
        else:
            assert ctypes.get_errno() == errno.ENOENT, ctypes.get_errno()
    return success_count


def check_cluster(cluster) -> str:
    for name in "ab":
        os.mkdir(f"{cluster.mounts[0]}/{name}")
    write_file(path := f"{cluster.mounts[0]}/fixed", b"")
    paths = [[f"{mount}/{name}/link" for name in "ab"] for mount in cluster.mounts]
    os.link(path, paths[0][0])
    stop_event = threading.Event()
    moves = [start_thread(move_link, *pair, stop_event) for pair in (paths[0], paths[1][::-1])]
    exchanges = [start_thread(count_exchanges, *pair, stop_event) for pair in paths[2:]]
    time.sleep(DURATION_SECONDS)
    stop_event.set()
    for future in moves:
        future.result(60)
    success_count = sum(future.result(60) for future in exchanges)
    return f"{success_count} exchanges with an absent name returned 0" * (success_count > 0)


run_scenario(check_cluster, nodes=5, mounts=5, drive_model="none")

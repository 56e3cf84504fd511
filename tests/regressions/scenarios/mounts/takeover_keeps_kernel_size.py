# Bug: K440
"""A mount in its own pid namespace gets a new worker. Its unknown callers' appends must still keep
another mount's records, and their other calls must still succeed.
"""

import ctypes
import os
import signal
import threading

from harness.calls import get_outcome, start_thread, wait_until
from harness.commands import check_command
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

UPGRADE_COUNT = 12


def upgrade_worker(cluster, mount: str) -> None:
    check_command(cluster.binary, "upgrade", "mount", mount)


def kill_worker(cluster, mount: str) -> None:
    pid = cluster.get_pid("container")
    os.kill(pid, signal.SIGKILL)
    assert wait_until(lambda: pid not in cluster.list_pids("container"), 60, 0.01)
    os.statvfs(mount)


def write_once(descriptor: int, data: bytes, offset: int) -> bool:
    """Unlike `os.pwrite`, it does not repeat the call after EINTR."""
    return LIBC.pwrite(descriptor, data, len(data), ctypes.c_long(offset)) == len(data)


def check_idle_files(cluster, mount: str, replace_worker) -> list[str]:
    """The other mount changes the files before and between two replacements."""
    name, other_mount = replace_worker.__name__, cluster.mounts[0]
    log, shared = (os.open(f"{mount}/{name}.{kind}", os.O_WRONLY | os.O_CREAT) for kind in "ab")
    for descriptor, kind in ((log, "a"), (shared, "b")):
        os.write(descriptor, b"own ")
        os.fsync(descriptor)
        write_file(f"{other_mount}/{name}.{kind}", b"first ", os.O_APPEND)
    replace_worker(cluster, mount)
    write_file(f"{other_mount}/{name}.b", b"second ", os.O_APPEND)
    replace_worker(cluster, mount)
    os.pwritev(log, [b"last"], 0, os.RWF_APPEND | os.RWF_DSYNC)
    write_file(f"{other_mount}/{name}.b", b"third", os.O_APPEND)
    problems = [f"{name}: an overwrite has failed"] * (not write_once(shared, b"new", 0))
    if (content := read_file(f"{other_mount}/{name}.a")) != b"own first last":
        problems.append(f"{name}: the log holds {content}")
    return problems


def check_private_files(cluster, mount: str) -> list[str]:
    """An upgrade does not make a handle's own changes count as another mount's."""
    direct = os.open(f"{mount}/direct", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.write(direct, b"own")
    write_file(f"{mount}/rewritten", b"old")
    rewritten = os.open(f"{mount}/rewritten", os.O_WRONLY | os.O_TRUNC)
    write_file(f"{cluster.mounts[0]}/rewritten", b"other", os.O_APPEND)
    for _ in range(2):
        upgrade_worker(cluster, mount)
    problems = ["a rewrite has failed"] * (not write_once(rewritten, b"new", 0))
    return problems + ["a truncation has failed"] * (get_outcome(os.ftruncate, direct, 0) != "ok")


def check_busy_log(cluster, mount: str) -> list[str]:
    """A drain holds appends back, and the kernel resends them."""
    path, other_path, stop_event = f"{mount}/log", f"{cluster.mounts[0]}/log", threading.Event()
    write_file(path, b"")

    def append_records(path: str, letter: bytes, open_flags: int, write_flags: int) -> list[bytes]:
        descriptor, records = os.open(path, os.O_WRONLY | open_flags), []
        while not stop_event.wait(len(records) % 16 / 1000):
            record = b"%s%06d\n" % (letter, len(records))
            assert os.pwritev(descriptor, [record], 0, write_flags | os.RWF_DSYNC) == len(record)
            records.append(record)
        os.close(descriptor)
        return records

    futures = [
        start_thread(append_records, path, b"a", 0, os.RWF_APPEND),
        start_thread(append_records, other_path, b"b", os.O_APPEND, 0),
    ]
    for _ in range(UPGRADE_COUNT):
        upgrade_worker(cluster, mount)
    stop_event.set()
    records = {record for future in futures for record in future.result(120)}
    lost_count = len(records - set(read_file(other_path).splitlines(keepends=True)))
    return [f"{lost_count} of {len(records)} records are lost"] * (lost_count > 0)


def check_cluster(cluster) -> list[str]:
    mount = start_isolated_mount(cluster)
    return [
        *check_idle_files(cluster, mount, upgrade_worker),
        *check_idle_files(cluster, mount, kill_worker),
        *check_private_files(cluster, mount),
        *check_busy_log(cluster, mount),
    ]


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

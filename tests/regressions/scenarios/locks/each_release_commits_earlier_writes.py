# Bug: K615
"""Each kind of release of an exclusive lock commits what its holders wrote before the lock.

The writer is the locking process, one of its threads, or its child. `--control` calls `fsync`.
"""

import contextlib
import fcntl
import itertools
import os

from harness.calls import start_thread
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario


def write_in_process(descriptor, stack):
    os.write(descriptor, b"record")


def write_in_thread(descriptor, stack):
    start_thread(os.write, descriptor, b"record").result(60)


def write_in_child(descriptor, stack):
    """The child keeps running, because its exit would commit the write."""
    (ready_reader, ready_writer), (exit_reader, exit_writer) = os.pipe(), os.pipe()
    if (pid := os.fork()) == 0:
        os.write(descriptor, b"record")
        os.write(ready_writer, b"1")
        os.read(exit_reader, 1)
        os._exit(0)
    os.read(ready_reader, 1)
    stack.callback(os.waitpid, pid, 0)
    stack.callback(os.write, exit_writer, b"1")


RELEASES = {
    "flock": (fcntl.flock, lambda index: fcntl.flock(index, fcntl.LOCK_UN)),
    "flock downgrade": (fcntl.flock, lambda index: fcntl.flock(index, fcntl.LOCK_SH)),
    "fcntl": (fcntl.lockf, lambda index: fcntl.lockf(index, fcntl.LOCK_UN)),
    "fcntl close": (fcntl.lockf, lambda index: os.close(os.dup(index))),
}


def check_releases(cluster):
    local, remote = cluster.mounts
    violations = []
    for write, name in itertools.product(
        (write_in_process, write_in_thread, write_in_child), RELEASES
    ):
        (take_lock, release_lock), case = RELEASES[name], f"{write.__name__}, {name}"
        with contextlib.ExitStack() as stack:
            data = os.open(f"{local}/data {case}", os.O_CREAT | os.O_WRONLY)
            write(data, stack)
            if IS_CONTROL:
                os.fsync(data)
            index = os.open(f"{local}/index {case}", os.O_CREAT | os.O_RDWR)
            take_lock(index, fcntl.LOCK_EX)
            release_lock(index)
            if read_file(f"{remote}/data {case}") != b"record":
                violations.append(f"{case}: the write is uncommitted")
        os.close(index)
        os.close(data)
    return violations


run_scenario(check_releases, nodes=5)

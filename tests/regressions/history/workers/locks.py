"""Workers for file locks and the data that they protect."""

import collections
import contextlib
import errno
import fcntl
import functools
import operator
import os
import random
import signal
import sqlite3
import struct
import time

from harness.calls import get_outcome, start_thread
from harness.files import read_file, write_file
from harness.libc import LIBC
from history.content import check_bytes, make_content
from history.file_access import access_mapping, call_libc, map_file, open_descriptor, read_by_method
from history.recording import ViolationError, check_condition, record_operation
from history.sqlite_reads import install_read_observer
from history.state import (
    DATABASE_INDEX,
    MAPPING_BYTES,
    MOUNT_COUNT,
    acknowledged,
    context,
    count_rounds,
    epochs,
    get_path,
    get_time,
    is_sabotaged,
    lock_holders,
    lock_values,
    stop_flag,
    wait_for_mounts,
)


def set_description_lock(descriptor, command, kind, start=0, length=0):
    return struct.unpack(
        "hhqqi4x",
        fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", kind, 0, start, length, 0)),
    )


def run_lock_counter(mount):
    """Increment a counter in the locked file, and a copy in another file that stays open."""
    for _ in count_rounds():
        kind = random.randrange(3)
        with (
            record_operation("lock", [mount], pause=0.05),
            open_descriptor(get_path(mount, kind, f"counter{kind}"), os.O_RDWR) as descriptor,
            contextlib.ExitStack() as stack,
        ):
            set_lock = [
                lambda mode: fcntl.flock(descriptor, mode),
                lambda mode: fcntl.lockf(descriptor, mode),
                lambda mode: set_description_lock(
                    descriptor,
                    fcntl.F_OFD_SETLKW,
                    fcntl.F_WRLCK if mode == fcntl.LOCK_EX else fcntl.F_UNLCK,
                ),
            ][kind]
            if not is_sabotaged(0.3):
                set_lock(fcntl.LOCK_EX)
            start_epoch = epochs[mount]
            lock_holders[kind] = os.getpid()
            expected = lock_values[kind]
            value = int.from_bytes(
                read_by_method(descriptor, random.choice(["read", "mmap"])), "little"
            )
            other = stack.enter_context(
                open_descriptor(get_path(mount, kind + 1, f"copy{kind}"), os.O_RDWR)
            )
            copy = int.from_bytes(os.pread(other, 8, 0), "little")
            lock_values[kind] = min(expected, value, copy)
            check_condition(
                min(value, copy) >= expected,
                f"commit at unlock: counter {value} and copy {copy} of kind {kind}, acknowledged "
                f"{expected}",
            )
            data = (max(value, copy) + 1).to_bytes(8, "little")
            if random.random() < 0.4:
                stack.callback(LIBC.munmap, address := map_file(descriptor, True), MAPPING_BYTES)
                access_mapping(address, 0, 8, data)
            else:
                os.pwrite(descriptor, data, 0)
            os.pwrite(other, data, 0)
            time.sleep(0.02)
            check_condition(
                lock_holders[kind] == os.getpid()
                or start_epoch % 2
                or start_epoch != epochs[mount],
                "mutual exclusion: two holders of an exclusive lock",
            )
            set_lock(fcntl.LOCK_UN)
            lock_values[kind] = max(lock_values[kind], value + 1)


def create_lock_call(call, kind, start, length):
    return {
        "set": lambda descriptor: get_outcome(
            set_description_lock, descriptor, fcntl.F_OFD_SETLK, kind, start, length
        ),
        "get": lambda descriptor: (
            set_description_lock(descriptor, fcntl.F_OFD_GETLK, kind, start, length)[0]
            == fcntl.F_UNLCK
        ),
        "flock": lambda descriptor: (
            fcntl.flock(descriptor, fcntl.LOCK_UN),
            get_outcome(
                fcntl.flock,
                descriptor,
                [fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN][kind] | fcntl.LOCK_NB,
            ),
        )[1],
        "close": os.close,
    }[call]


def run_lock_model(key):
    """Compare non-blocking range locks and flock of six descriptions with those of a local file."""
    for index in count_rounds():
        pairs = {}
        since = get_time()
        trace = collections.deque(maxlen=14)
        outcome = {"result": "ok"}
        wait_for_mounts()
        while outcome["result"] == "ok" and not stop_flag[0] and get_time() < since + 40:
            with record_operation("lock_model", since=since) as outcome:
                owner = random.randrange(6)
                call = random.choice(["set"] * 6 + ["get", "get", "flock", "flock", "close"])
                if owner not in pairs:
                    paths = (
                        f"{context.cluster.scratch_directory}/locks{key}.{index}",
                        get_path(owner % MOUNT_COUNT, index, f"locks{key}.{index}"),
                    )
                    pairs[owner] = [os.open(path, os.O_CREAT | os.O_RDWR) for path in paths]
                kind = random.choice(
                    [fcntl.F_RDLCK, fcntl.F_WRLCK] + [fcntl.F_UNLCK] * 2 * (call != "get")
                )
                start = random.randrange(20)
                length = random.choice([0, 1, 1, 2, 3, 5, 9])
                function = create_lock_call(call, kind, start, length)
                if is_sabotaged():
                    set_description_lock(pairs[owner][1], fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
                results = [
                    function(descriptor)
                    for descriptor in (pairs.pop(owner) if call == "close" else pairs[owner])
                ]
                trace.append(f"{get_time()}:o{owner}.{call}({kind},{start},{length})={results[1]}")
                if results[1] in ("EIO", "ENOTCONN", "ECONNABORTED"):
                    raise OSError(getattr(errno, results[1]), call)
                check_condition(
                    results[0] == results[1],
                    f"lock model: expected {results[0]} after {' '.join(trace)}",
                )
        for descriptor in functools.reduce(operator.iadd, pairs.values(), []):
            get_outcome(os.close, descriptor)


def run_database(mount):
    install_read_observer()
    for _ in count_rounds():
        since, outcome, connection = get_time(), {"result": "ok"}, None
        while outcome["result"] == "ok" and not stop_flag[0]:
            with record_operation("sqlite", [mount], since, 0.3) as outcome:
                connection = connection or sqlite3.connect(
                    get_path(mount, 3, "bank.db"), timeout=200, isolation_level=None
                )
                expected = acknowledged[DATABASE_INDEX]
                connection.execute(
                    f"pragma journal_mode={random.choice(['delete', 'truncate', 'persist'])}"
                )
                connection.execute("begin immediate")
                total, count = connection.execute(
                    "select sum(balance), sum(changes) from accounts"
                ).fetchone()
                check_condition(
                    total == 0 and count >= expected and count % 2 == 0,
                    f"SQLite transaction: total {total}, {count} changes, acknowledged {expected}",
                )
                for amount in (7, -7 + is_sabotaged()):
                    connection.execute(
                        "update accounts set balance = balance + ?, changes = changes + 1, "
                        "padding = randomblob(?) where id = ?",
                        (amount, random.randrange(9000), random.randrange(40)),
                    )
                connection.execute("commit")
                acknowledged[DATABASE_INDEX] = max(acknowledged[DATABASE_INDEX], count + 2)
        with contextlib.suppress(Exception):
            connection.close()


def make_random_change(path, descriptor):
    random.choice(
        [
            lambda: os.pwrite(descriptor, bytes(9000), 0),
            lambda: os.ftruncate(descriptor, 0),
            lambda: call_libc("fallocate", descriptor, 3, 0, 9000),
            lambda: os.fsync(descriptor),
            lambda: (
                write_file(f"{path}.tmp", b""),
                os.rename(f"{path}.tmp", path),
            ),
            lambda: time.sleep(0.02),
        ]
    )()


def run_killed_holder(mount):
    """Kill a writer that holds a lock. The next holder's confirmed version must stay."""
    for generation in count_rounds():
        with record_operation("killed_holder", pause=0.1):
            path, other_path = (
                get_path(index % MOUNT_COUNT, mount + 1, f"victim{mount}")
                for index in (mount, mount + generation)
            )
            if (pid := os.fork()) == 0:
                with contextlib.suppress(BaseException):
                    fcntl.flock(
                        os.open(
                            get_path(mount, mount, f"victim{mount}.lock"), os.O_CREAT | os.O_RDWR
                        ),
                        fcntl.LOCK_EX,
                    )
                    descriptor = os.open(path, os.O_CREAT | random.choice([os.O_RDWR, os.O_WRONLY]))
                    while True:
                        make_random_change(path, descriptor)
                os._exit(0)
            time.sleep(random.uniform(0.05, 0.5))
            os.kill(pid, signal.SIGKILL)
            with open_descriptor(
                get_path((mount + generation) % MOUNT_COUNT, mount, f"victim{mount}.lock"),
                os.O_CREAT | os.O_RDWR,
            ) as descriptor:
                if generation % 2:
                    os.waitpid(pid, 0)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                write_file(other_path, data := make_content(mount, generation, 5000))
                if generation % 2 == 0:
                    os.waitpid(pid, 0)
                time.sleep(0.3)
                actual = read_file(path)
                check_bytes(actual, data, f"commit at unlock: generation {generation}")


def raise_interrupt(*_):
    raise InterruptedError


def run_lock_queue(_):
    """Waiters get a lock in their order of arrival, and an interrupted waiter takes none."""
    for index in count_rounds():
        wait_for_mounts()
        with record_operation("lock_queue", pause=0.5), contextlib.ExitStack() as stack:
            holder, interrupted, *waiters = [
                stack.enter_context(
                    open_descriptor(
                        get_path(number % MOUNT_COUNT, index, "queue"), os.O_CREAT | os.O_RDWR
                    )
                )
                for number in range(5)
            ]
            fcntl.flock(holder, fcntl.LOCK_EX)
            signal.signal(signal.SIGALRM, raise_interrupt)
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            with contextlib.suppress(InterruptedError):
                fcntl.flock(interrupted, fcntl.LOCK_EX)
                signal.setitimer(signal.ITIMER_REAL, 0)
                os.fsync(holder)
                raise ViolationError("mutual exclusion: two holders of an exclusive lock")
            order, futures = [], []

            def take_lock(descriptor, order):
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                order.append(descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_UN)

            for descriptor in waiters[::-1] if is_sabotaged(0.5) else waiters:
                futures.append(start_thread(take_lock, descriptor, order))
                time.sleep(0.7)
            fcntl.flock(holder, fcntl.LOCK_UN)
            # A lock that the interrupted waiter has taken would block these.
            for future in futures:
                future.result()
            check_condition(
                order == waiters, f"lock order: the order was {order}, expected {waiters}"
            )

"""Workers whose descriptors and mappings stay open while other mounts change the file."""

import collections
import contextlib
import errno
import fcntl
import os
import random
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from history.content import POOL, check_bytes, make_content, parse_content
from history.file_access import access_mapping, call_libc, map_file, open_descriptor, read_by_method
from history.recording import check_condition, record_operation
from history.state import (
    ALL_MOUNTS,
    MAPPING_BYTES,
    MOUNT_COUNT,
    SLOT_INDEX,
    acknowledged,
    choose_mount,
    count_rounds,
    epochs,
    get_path,
    get_time,
    is_sabotaged,
    log_index,
    observed,
    options,
    stop_flag,
)


def run_unlinked_file(mount):
    for generation in count_rounds():
        name, other, since = f"unlinked{mount}.{generation}", (mount + 1) % MOUNT_COUNT, get_time()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            with record_operation("unlink_open") as outcome:
                write_file(
                    get_path(other, generation, name),
                    model := bytearray(
                        make_content(mount, generation, random.choice([3000, 300000]))
                    ),
                )
                os.link(get_path(other, generation, name), get_path(other, generation + 1, name))
                is_writable = random.random() < 0.5
                descriptor = stack.enter_context(
                    open_descriptor(
                        get_path(mount, generation + generation % 2, name),
                        (os.O_RDWR if is_writable else os.O_RDONLY)
                        | os.O_DIRECT * (generation % 3 == 0),
                    )
                )
                for shard in (generation, generation + 1):
                    os.unlink(get_path(other, shard, name))
            for _ in range(random.choice([2, 30, 70])):
                if outcome["result"] != "ok" or stop_flag[0]:
                    break
                with record_operation("unlinked_use", [mount], since, 0.6) as outcome:
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                    check_condition(
                        read_by_method(descriptor, "read") == model,
                        "unlinked open file: wrong bytes",
                    )
                    if is_writable:
                        offset = random.randrange(2000)
                        model[offset : offset + 100] = data = random.randbytes(100)
                        os.pwritev(descriptor, [data], offset + is_sabotaged(0.3), os.RWF_SYNC)


def run_mapped_slot(mount):
    for _ in count_rounds():
        outcome, since = {"result": "ok"}, get_time()
        with (
            contextlib.suppress(OSError),
            open_descriptor(get_path(mount, 2, "slots"), os.O_RDWR) as descriptor,
        ):
            address = map_file(descriptor, True)
            while outcome["result"] == "ok" and not stop_flag[0]:
                with record_operation("mapped_slot", since=since, pause=0.2) as outcome:
                    observed[SLOT_INDEX + mount] += 1
                    access_mapping(
                        address,
                        mount * 100,
                        100,
                        make_content(mount, observed[SLOT_INDEX + mount] - is_sabotaged(), 100),
                    )
                    time.sleep(random.choice([0, 0.1]))
                    call_libc("msync", address, 4096, 4)
                    acknowledged[SLOT_INDEX + mount] = observed[SLOT_INDEX + mount]
                    expected = acknowledged[SLOT_INDEX : SLOT_INDEX + MOUNT_COUNT]
                    data = read_file(get_path(reader := choose_mount(), 2, "slots"))
                    actual = [
                        (parse_content(data[index * 100 : index * 100 + 100]) or (0, 0))[1]
                        for index in ALL_MOUNTS
                    ]
                    check_condition(
                        all(map(int.__ge__, actual, expected)),
                        f"merged stores: m{reader} read slots {actual}, acknowledged {expected}, "
                        f"writer m{mount}",
                    )
            LIBC.munmap(address, MAPPING_BYTES)
        time.sleep(0.3)


def run_shared_file_writer(key):
    """Six processes change their own records of one file at once, and check all records."""
    mount = key % MOUNT_COUNT
    for _ in count_rounds():
        index, since, outcome, model = log_index[0] // 3, get_time(), {"result": "ok"}, {}
        length, row_count = random.Random(index).choice(
            [(100, 40), (1500, 12), (5000, 8), (70000, 3)]
        )
        flags = random.choice(
            [os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_RDWR | os.O_DIRECT]
        )
        trace, path = collections.deque(maxlen=10), get_path(mount, index, f"shared{index}")
        with (
            contextlib.suppress(OSError),
            open_descriptor(path, os.O_CREAT | flags) as descriptor,
            contextlib.ExitStack() as stack,
        ):
            if flags == os.O_RDWR:
                stack.callback(LIBC.munmap, address := map_file(descriptor, True), MAPPING_BYTES)
            while index == log_index[0] // 3 and outcome["result"] == "ok" and not stop_flag[0]:
                with record_operation(
                    "shared_file", [mount, reader := choose_mount()], since
                ) as outcome:
                    row = min(len(model), random.randrange(row_count))
                    kind = random.choice(
                        [
                            "write",
                            "write",
                            "store",
                            "store",
                            "punch",
                            "sync",
                            "read",
                            "read",
                            "other",
                        ]
                    )
                    offset = (row * 6 + key) * length
                    data = POOL[(start := random.randrange(MIB)) : start + length]
                    trace.append(f"{kind}({row})")
                    outcome["detail"] = (
                        f"shared{index} key={key} length={length} flags={flags:o} {' '.join(trace)}"
                    )
                    if kind == "write" or row not in model:
                        check_condition(
                            os.pwrite(descriptor, data, offset) == length,
                            "disjoint writes: short write",
                        )
                        model[row] = data[::-1] if is_sabotaged() else data
                    elif kind == "store" and flags == os.O_RDWR:
                        model[row] = access_mapping(address, offset, length, data)
                    elif kind == "punch" and options.punch:
                        call_libc("fallocate", descriptor, 3, offset, length)
                        model[row] = bytes(length)
                    elif kind == "read" and flags != os.O_WRONLY:
                        actual = (
                            access_mapping(address, offset, length)
                            if flags == os.O_RDWR and random.random() < 0.5
                            else os.pread(descriptor, length, offset)
                        )
                        check_bytes(actual, model[row], "own write")
                    elif kind in ("sync", "other"):
                        os.fsync(descriptor)
                        with open_descriptor(
                            get_path(reader, index, f"shared{index}"),
                            os.O_RDONLY | os.O_DIRECT * (kind == "sync"),
                        ) as other:
                            content = read_by_method(other, "read")
                        for row, data in model.items():
                            actual = content[(row * 6 + key) * length :][:length]
                            check_bytes(actual, data, f"disjoint writes: m{reader} read row {row}")
                    outcome["detail"] = ""
        while index == log_index[0] // 3 and not stop_flag[0]:
            time.sleep(0.1)
        get_outcome(os.unlink, get_path(mount, index - 12, f"shared{index - 12}"))


def run_file_storm(key):
    """Make conflicting changes of one file. Only conflicting stores may fail, and none may hang."""
    mount = key % MOUNT_COUNT
    for _ in count_rounds():
        since, outcome, index = get_time(), {"result": "ok"}, log_index[0]
        flags = random.choice(
            [
                os.O_RDWR,
                os.O_RDWR,
                os.O_WRONLY,
                os.O_RDWR | os.O_APPEND,
                os.O_RDWR | os.O_DIRECT,
            ]
        )
        path = get_path(mount, index, f"storm{index}")
        with (
            contextlib.suppress(OSError),
            open_descriptor(path, os.O_CREAT | flags) as descriptor,
            contextlib.ExitStack() as stack,
        ):
            if flags == os.O_RDWR:
                stack.callback(LIBC.munmap, address := map_file(descriptor, True), MAPPING_BYTES)
            for _ in range(30):
                call = random.choice(options.storm.split(","))
                offset = random.randrange(100000)
                length = random.choice([10, 3000, 9000] * 5 + [1200000])
                with record_operation("storm", [mount], since, 0.01) as outcome:
                    # Each mount stores one value, at its own offsets.
                    outcome["detail"] = f"{call}({offset},{length}) flags={flags:o}"
                    with contextlib.suppress(BlockingIOError):
                        try:
                            if call == "write":
                                os.pwrite(descriptor, b"w" * length, offset)
                            elif call == "store" and flags == os.O_RDWR:
                                access_mapping(address, offset // 3 * 3 + mount, 1, b"s")
                            elif call == "read":
                                check_condition(
                                    not (data := read_file(path).translate(None, b"ws\0")),
                                    f"wrong bytes: bytes that nobody wrote: {data[:20]}",
                                )
                            elif call == "truncate":
                                os.ftruncate(descriptor, offset)
                            elif call == "punch":
                                call_libc(
                                    "fallocate",
                                    descriptor,
                                    random.choice([0, 3, 16]),
                                    offset,
                                    length,
                                )
                            elif call == "lock":
                                fcntl.flock(descriptor, fcntl.LOCK_EX)
                                fcntl.flock(descriptor, fcntl.LOCK_UN)
                            elif call == "link":
                                os.link(path, f"{path}.{key}")
                                os.unlink(f"{path}.{key}")
                            elif call == "sync":
                                random.choice(
                                    [
                                        os.fsync,
                                        os.fstat,
                                        lambda descriptor: os.utime(descriptor, (1, 1)),
                                    ]
                                )(descriptor)
                        except OSError as error:
                            if not (error.errno == errno.EFAULT and call == "store"):
                                raise
                if outcome["result"] != "ok" or stop_flag[0]:
                    break
        get_outcome(os.unlink, get_path(mount, index - 9, f"storm{index - 9}"))


def run_delayed_commit(mount):
    """A small write becomes visible without fsync. The checker judges the duration."""
    for generation in count_rounds():
        with (
            record_operation("delayed_commit", pause=0.5),
            open_descriptor(
                get_path(mount, generation, name := f"delayed{mount}"),
                os.O_CREAT | os.O_WRONLY | os.O_TRUNC,
            ) as descriptor,
        ):
            os.write(descriptor, data := make_content(mount, generation, 300))
            start_epoch = epochs[mount]
            while (
                read_file(get_path((mount + 1) % MOUNT_COUNT, generation, name)) != data
                and epochs[mount] == start_epoch
                and not start_epoch % 2
            ):
                time.sleep(0.3)

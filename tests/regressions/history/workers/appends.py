"""Workers that append to one file from all mounts."""

import contextlib
import fcntl
import os
import random
import struct
import time

from harness.calls import get_outcome
from harness.files import MIB
from history.content import check_bytes, make_content, parse_content
from history.file_access import open_descriptor
from history.recording import check_condition, record_operation
from history.state import (
    MOUNT_COUNT,
    appended_counts,
    choose_mount,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    log_index,
    stop_flag,
)


def run_appender(mount):
    for _ in count_rounds():
        index, sequence, outcome, since = log_index[0], 0, {"result": "ok"}, get_time()
        with (
            contextlib.suppress(OSError),
            open_descriptor(
                get_path(mount, index, f"log{index}"), os.O_CREAT | os.O_WRONLY | os.O_APPEND
            ) as descriptor,
        ):
            while index == log_index[0] and outcome["result"] == "ok" and not stop_flag[0]:
                with record_operation("append", [mount], since, 0.04) as outcome:
                    sequence += 1 + is_sabotaged(0.01)
                    data = make_content(
                        mount,
                        sequence,
                        random.randint(24, random.choice([100] * 30 + [9000] * 15 + [1500000])),
                    )
                    check_condition(
                        (count := os.write(descriptor, data)) == len(data),
                        f"atomic append: short append of {count} of {len(data)} bytes to "
                        f"log{index}",
                    )
                    if random.random() < 0.4:
                        os.fdatasync(descriptor)
                        appended_counts[index * MOUNT_COUNT + mount] = sequence
        while index == log_index[0] and not stop_flag[0]:
            time.sleep(0.1)


def run_follower(mount):
    for _ in count_rounds():
        index = log_index[0]
        counts = [0] * MOUNT_COUNT
        data = b""
        outcome = {"result": "ok"}
        since = get_time()
        with (
            contextlib.suppress(OSError),
            open_descriptor(
                get_path(mount, index, f"log{index}"), os.O_RDONLY | os.O_DIRECT * (index % 2)
            ) as descriptor,
        ):
            while index == log_index[0] and outcome["result"] == "ok" and not stop_flag[0]:
                with record_operation("follow", [mount], since, 0.1) as outcome:
                    expected = appended_counts[index * MOUNT_COUNT : (index + 1) * MOUNT_COUNT]
                    size = os.fstat(descriptor).st_size
                    while part := os.read(descriptor, 200000):
                        data += part
                    check_condition(
                        os.lseek(descriptor, 0, os.SEEK_CUR) >= size,
                        f"file size: end of file below the size {size}",
                    )
                    while len(data) >= 24 and (
                        (length := struct.unpack_from("<Q", data, 16)[0]) <= len(data)
                        or length > 2 * MIB
                    ):
                        parsed = parse_content(data[:length])
                        check_condition(
                            parsed and parsed[1] == counts[parsed[0]] + 1,
                            f"atomic append: log{index} has record {parsed} after {counts}, "
                            f"{data[: length or 24].count(0)} zeros of {length}",
                        )
                        counts[parsed[0]], data = parsed[1], data[length:]
                    check_condition(
                        all(map(int.__ge__, counts, expected)),
                        f"confirmed data: log{index} has records {counts}, acknowledged {expected}",
                    )
        get_outcome(os.unlink, get_path(mount, index - 2, f"log{index - 2}"))
        time.sleep(0.05)


def run_locked_append(mount):
    """SEEK_END under a lock gives the offset of the next appended record."""
    for generation in count_rounds():
        path = get_path(mount, index := log_index[0] // 8, f"offsets{index}")
        with (
            record_operation("locked_append", pause=0.1),
            open_descriptor(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor,
        ):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            offset = os.lseek(descriptor, 0, os.SEEK_END)
            data = make_content(mount, generation, random.randrange(24, 3000))
            os.write(descriptor, data)
            size = os.fstat(descriptor).st_size
            with open_descriptor(
                get_path(choose_mount(), index, f"offsets{index}"), os.O_RDONLY
            ) as reader:
                actual = os.pread(reader, 4000, offset + is_sabotaged())
            os.fsync(descriptor)
            check_bytes(actual, data, f"append offset: offset={offset} size={size}")
            check_condition(
                size == offset + len(data),
                f"append offset: size={size} after {len(data)} bytes at {offset}",
            )

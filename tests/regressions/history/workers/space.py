"""Workers that reserve space, fill the cluster and rewrite its files."""

import contextlib
import errno
import functools
import os
import random
import time
import traceback

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from history.content import POOL, describe_difference, make_content, parse_content
from history.file_access import access_mapping, call_libc, map_file, open_descriptor
from history.recording import check_condition, record_operation
from history.state import (
    MAPPING_BYTES,
    MOUNT_COUNT,
    choose_mount,
    context,
    count_rounds,
    fill_generations,
    fill_sources,
    get_path,
    is_sabotaged,
    options,
)


def run_reservation(key):
    """Writes and stores into an allocated range, and their commits, never fail with ENOSPC."""
    for generation in count_rounds():
        get_mount_path = functools.partial(
            get_path, shard=generation, name=f"reserved{key}.{generation}"
        )
        with (
            record_operation("reserve") as outcome,
            open_descriptor(get_mount_path(choose_mount()), os.O_CREAT | os.O_RDWR) as descriptor,
        ):
            call_libc("fallocate", descriptor, 0, 0, 8 * 65536)
        for index in range(8 * (outcome["result"] == "ok")):
            with record_operation("reserved_write", [mount := choose_mount()], pause=0.4):
                try:
                    with (
                        open_descriptor(get_mount_path(mount), os.O_RDWR) as descriptor,
                        contextlib.ExitStack() as stack,
                    ):
                        stack.callback(
                            LIBC.munmap, address := map_file(descriptor, True), MAPPING_BYTES
                        )
                        if index % 2:
                            os.pwrite(descriptor, POOL[:65536], index * 65536)
                        else:
                            access_mapping(address, index * 65536, 65536, POOL[:65536])
                        os.fsync(descriptor)
                except OSError as error:
                    check_condition(
                        error.errno != errno.ENOSPC,
                        f"reservation: ENOSPC for part {index} of a reserved range: "
                        f"{traceback.format_exc()[-300:]}",
                    )
                    raise
        get_outcome(os.unlink, get_mount_path(0))


def run_filler(mount):
    """Append files until ENOSPC, and then delete some."""
    names = []
    for generation in count_rounds():
        with record_operation("filler", [mount]) as outcome:
            descriptor = os.open(
                path := get_path(mount, generation, f"filler{mount}.{generation}"),
                os.O_CREAT | os.O_WRONLY,
            )
            size = 0
            names.append(path)
            try:
                while size < MIB:
                    size += os.write(descriptor, POOL[size : size + 300000])
            finally:
                check_condition(
                    (result := get_outcome(os.close, descriptor)) != "ENOSPC",
                    "accepted bytes: close refused accepted bytes",
                )
                check_condition(
                    result != "ok" or read_file(path)[:size] == POOL[:size],
                    f"accepted bytes: {size} accepted bytes are incomplete",
                )
        if outcome["result"] == "ENOSPC":
            time.sleep(2)
            for _ in range(min(len(names), random.randrange(12))):
                get_outcome(os.unlink, names.pop(random.randrange(len(names))))


def get_fill_path(mount, index):
    return get_path(mount, index // MOUNT_COUNT, f"fill/{index}")


def write_fill_file(index, source_index=None):
    generation = abs(fill_generations[index]) + 1
    fill_generations[index] = -abs(fill_generations[index])
    mount = index % MOUNT_COUNT
    if source_index is None:
        key = index * 100000 + generation
        write_file(get_fill_path(mount, index), make_content(key - is_sabotaged(), 0, MIB))
    else:
        key = fill_sources[source_index]
        with (
            open_descriptor(get_fill_path(mount, source_index), os.O_RDONLY) as source,
            open_descriptor(
                get_fill_path(mount, index), os.O_CREAT | os.O_WRONLY | os.O_TRUNC
            ) as target,
        ):
            while os.copy_file_range(source, target, 2 * MIB):
                pass
    fill_sources[index], fill_generations[index] = key, generation


def check_fill_file(index, mount):
    if fill_generations[index] > 0:
        with open_descriptor(get_fill_path(mount, index), os.O_RDONLY | os.O_DIRECT) as descriptor:
            data = os.pread(descriptor, 2 * MIB, 0)
        check_condition(
            parse_content(data) == (fill_sources[index], 0),
            lambda: (
                f"confirmed data: fill file {index}: "
                f"{describe_difference(data, make_content(fill_sources[index], 0, MIB))}"
            ),
        )


def run_churn(mount):
    for _ in count_rounds():
        with record_operation("churn_read", [reader := choose_mount()]):
            check_fill_file(random.randrange(mount, context.fill_count, MOUNT_COUNT), reader)
        index = random.randrange(mount, context.fill_count, MOUNT_COUNT)
        source_index = index % (
            step := MOUNT_COUNT * len(context.shard_directories)
        ) + step * random.randrange(context.fill_count // step)
        is_clone = (
            random.random() < 0.25 and source_index != index and fill_generations[source_index] > 0
        )
        with record_operation(
            "churn_clone" if is_clone else "churn_write", [mount], pause=options.churn_pause
        ):
            write_fill_file(index, source_index if is_clone else None)

"""Workers that publish files and directories by renaming them."""

import collections
import contextlib
import os
import random
import shutil
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_all
from harness.libc import LIBC
from history.content import make_content, parse_content
from history.file_access import (
    access_mapping,
    call_libc,
    map_file,
    open_descriptor,
    read_by_method,
    rename_with_flags,
)
from history.recording import check_condition, record_operation
from history.state import (
    ALL_MOUNTS,
    MAPPING_BYTES,
    MOUNT_COUNT,
    acknowledged,
    choose_mount,
    context,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    observed,
)


def run_checkpoint_writer(key):
    mount = key % MOUNT_COUNT
    for generation in count_rounds():
        with record_operation("checkpoint", [mount], pause=0.2):
            data = make_content(
                key,
                generation - is_sabotaged(),
                random.choice([100, 5000, 70000, 600000, 2 * MIB]) + random.randrange(5000),
            )
            path = get_path(mount, key + random.randrange(2), f"checkpoint{key}.tmp")
            is_unnamed = random.random() < 0.4
            if is_unnamed:
                get_outcome(os.unlink, path)
            with open_descriptor(
                *(
                    (os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY)
                    if is_unnamed
                    else (path, os.O_CREAT | os.O_WRONLY | os.O_TRUNC)
                )
            ) as descriptor:
                write_all(descriptor, data)
                if generation % 3 == 0:
                    os.fsync(descriptor)
                if is_unnamed and generation % 2:
                    os.setxattr(
                        descriptor, "system.shinglefs.link", os.path.basename(path).encode()
                    )
                elif is_unnamed:
                    call_libc("linkat", -100, f"/proc/self/fd/{descriptor}", -100, path, 0x400)
                os.rename(path, get_path(mount, key, f"checkpoint{key}"))
                acknowledged[key] = generation


def check_checkpoint(key, mount):
    if expected := max(acknowledged[key], observed[key]):
        with (
            record_operation("checkpoint_read", [mount], pause=0.05),
            open_descriptor(get_path(mount, key, f"checkpoint{key}"), os.O_RDONLY) as descriptor,
        ):
            parsed = parse_content(
                data := read_by_method(
                    descriptor, method := random.choice(["read", "mmap", "sendfile"])
                )
            )
            check_condition(
                parsed and parsed[0] == key and parsed[1] >= expected,
                f"stale or torn checkpoint: {method} of key {key} returned {len(data)} bytes, "
                f"{parsed}, expected generation {expected}",
            )
            observed[key] = max(observed[key], parsed[1])


def run_checkpoint_reader(mount):
    for _ in count_rounds():
        check_checkpoint(random.randrange(6), mount)


def run_directory_checkpoint(key):
    for generation in count_rounds():
        mount = choose_mount()
        with record_operation("directory_checkpoint", pause=0.3):
            path = get_path(mount, generation, f"tree{key}.{generation}.tmp")
            target = get_path(mount, key, f"tree{key}")
            os.mkdir(path)
            os.mkdir(f"{path}/inner")
            with contextlib.ExitStack() as stack:
                for rank in range(3):
                    write_all(
                        stack.enter_context(
                            open_descriptor(f"{path}/inner/{rank}", os.O_CREAT | os.O_WRONLY)
                        ),
                        make_content(
                            rank, generation - is_sabotaged(), random.randrange(24, 90000)
                        ),
                    )
                rename_with_flags(path, target, 2 if os.path.exists(target) else 1)
                for other in ALL_MOUNTS:
                    actual = [
                        parse_content(read_file(get_path(other, key, f"tree{key}/inner/{rank}")))
                        for rank in range(3)
                    ]
                    check_condition(
                        actual == [(rank, generation) for rank in range(3)],
                        f"directory publication: {actual} after generation {generation}",
                    )
            shutil.rmtree(path, ignore_errors=True)


def run_careless_publisher(key):
    """Ignore the result of close, as a shell does. A successful rename must publish all bytes."""
    mount, waiting = key % MOUNT_COUNT, collections.deque()
    for generation in count_rounds():
        with record_operation("careless_write", [mount]):
            os.mkdir(path := get_path(mount, generation, f"careless{key}.{generation}"))
            data = make_content(key, generation, random.randrange(30, 50000))
            kind = random.choice(["write", "append", "store", "cached"])
            descriptor = os.open(
                f"{path}/file",
                os.O_CREAT
                | os.O_EXCL
                | {"write": os.O_WRONLY, "append": os.O_WRONLY | os.O_APPEND}.get(kind, os.O_RDWR),
            )
            with contextlib.ExitStack() as stack:
                stack.callback(get_outcome, os.close, descriptor)
                check_condition(
                    get_outcome(
                        os.mkdir,
                        f"{context.cluster.scratch_directory}/inode{os.fstat(descriptor).st_ino}",
                    )
                    == "ok",
                    "inode number: an inode number was reused",
                )
                if kind == "store":
                    os.ftruncate(descriptor, len(data))
                    stack.callback(
                        LIBC.munmap, address := map_file(descriptor, True), MAPPING_BYTES
                    )
                    access_mapping(address, 0, len(data), data)
                else:
                    write_all(descriptor, data[: len(data) - is_sabotaged()])
                time.sleep(0.3)
            waiting.append((generation, kind, get_time(), random.choice([0, 0, 3, 12])))
        for generation, kind, since, delay in [
            entry for entry in waiting if get_time() >= entry[2] + entry[3]
        ]:
            waiting.remove((generation, kind, since, delay))
            with record_operation("careless_rename", since=since - 1) as outcome:
                path = get_path(mount, generation, f"careless{key}.{generation}")
                method = random.choice(["file", "directory", "link"])
                outcome["detail"] = f"{kind} {method} delay={delay} {path[-30:]}"
                if method == "directory":
                    os.rename(path, f"{path}.done")
                else:
                    (os.link if method == "link" else os.rename)(f"{path}/file", f"{path}/done")
                data = read_file(
                    get_path(
                        choose_mount(),
                        generation,
                        f"careless{key}.{generation}"
                        + (".done/file" if method == "directory" else "/done"),
                    )
                )
                check_condition(
                    parse_content(data) == (key, generation),
                    f"incomplete publication: published {len(data)} bytes with {data.count(0)} "
                    f"zeros",
                )
                shutil.rmtree(f"{path}.done" if method == "directory" else path)
                outcome["detail"] = ""

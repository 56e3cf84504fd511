"""Workers for files that share bytes."""

import collections
import os
import random
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from history.content import POOL, check_bytes, make_content
from history.file_access import call_libc, open_descriptor, read_by_method
from history.recording import check_condition, record_operation
from history.state import (
    MOUNT_COUNT,
    choose_mount,
    context,
    count_rounds,
    get_path,
    is_sabotaged,
    options,
)


def run_clone_model(key):
    """Clone, change, delete and restore files that share bytes, which the cleaner then moves."""
    models, deleted, trace = {}, {}, collections.deque(maxlen=12)

    def check_clone(name):
        with open_descriptor(
            get_path(choose_mount(), key, name), os.O_RDONLY | os.O_DIRECT
        ) as descriptor:
            actual = read_by_method(descriptor, "read")
        check_bytes(actual, models[name], f"independent clone: {name}")

    for number in count_rounds():
        call = random.choice(
            ["clone", "range", "range", "write", "write", "write", "punch", "truncate", "restore"]
            + ["scatter", "undelete", "undelete", "shrink"] * options.fragments
        )
        call = "create" if len(models) < 2 else "unlink" if len(models) > 6 else call
        name = random.choice(list(deleted if call == "restore" else models) or [None])
        source_name = name
        if call in ("create", "clone", "range"):
            name = f"clones{key}.{number}"
        if not name:
            continue
        with record_operation("clone_model", pause=0.1) as outcome:
            trace.append(f"{call}({name},{source_name})")
            outcome["detail"], path = " ".join(trace), get_path(mount := choose_mount(), key, name)
            model = models.pop(name, bytearray())
            if call == "unlink":
                os.unlink(path)
                deleted[name] = model
                continue
            if call in ("restore", "undelete"):
                if call == "undelete":
                    os.unlink(path)
                    time.sleep(random.uniform(0.4, 0.9))
                else:
                    model = deleted.pop(name)
                exit_status, output = context.cluster.run_admin("trash restore --all", path)
                if exit_status:
                    outcome["detail"] = output[-200:]
                    continue
            else:
                offset = random.randrange(len(model) + 1)
                length = random.choice([10, 5000, 70000, 500000])
                with open_descriptor(path, os.O_CREAT | os.O_WRONLY) as descriptor:
                    if call in ("create", "write"):
                        length = 2 * MIB + 777 if call == "create" else length
                        data = POOL[(start := random.randrange(MIB)) : start + length]
                        model[offset : offset + length] = data[
                            : os.pwrite(descriptor, data, offset)
                        ]
                    elif call == "scatter":
                        model = model.ljust(2 * MIB, b"\0")
                        os.ftruncate(descriptor, len(model))
                        for offset in range(
                            random.randrange(200), 2 * MIB - 100, random.choice([250, 400, 1500])
                        ):
                            model[offset : offset + 60] = data = POOL[
                                offset + number : offset + number + 60
                            ]
                            os.pwrite(descriptor, data, offset)
                    elif call == "shrink":
                        os.ftruncate(descriptor, offset // 20)
                        os.ftruncate(descriptor, len(model))
                        model = model[: offset // 20].ljust(len(model), b"\0")
                        model[offset : offset + length] = data = POOL[number : number + length]
                        os.pwrite(descriptor, data, offset)
                    elif call == "punch":
                        length *= random.choice([1, 4])
                        call_libc("fallocate", descriptor, 3, offset, length)
                        model[offset : offset + length] = bytes(
                            len(model[offset : offset + length])
                        )
                    elif call == "truncate":
                        os.ftruncate(descriptor, size := random.randrange(MIB, 3 * MIB))
                        model = model[:size].ljust(size, b"\0")
                    for _ in range({"clone": 1, "range": 2}.get(call, 0)):
                        start = random.randrange(128) * 4096 * (call == "range")
                        length = MIB + 8192 if call == "range" else 8 * MIB
                        offset = -len(model) % 4096 + len(model)
                        with open_descriptor(
                            get_path(mount, key, source_name), os.O_RDONLY
                        ) as source:
                            count = 0
                            while count < length and (
                                step := os.copy_file_range(
                                    source,
                                    descriptor,
                                    length - count,
                                    start + count,
                                    offset + count,
                                )
                            ):
                                count += step
                        if count:
                            model = (
                                model.ljust(offset, b"\0")
                                + models[source_name][start : start + count]
                            )
                        source_name = random.choice(list(models))
            models[name] = model + b"x" * is_sabotaged()
            check_clone(name)
            check_clone(random.choice(list(models)))
            outcome["detail"] = ""
        if name not in models and call != "unlink":
            get_outcome(os.unlink, path)
        for name in list(deleted)[:-30]:
            del deleted[name]


def clone_file(source_path, target_path):
    with (
        open_descriptor(source_path, os.O_RDONLY) as source,
        open_descriptor(target_path, os.O_CREAT | os.O_WRONLY | os.O_TRUNC) as target,
    ):
        while os.copy_file_range(source, target, MIB):
            pass


def run_backup_restore(mount):
    """Replace a file by a clone of its backup, as `cp BACKUP FILE` does, beside a cached copy."""
    for generation in count_rounds():
        with record_operation("backup_restore", pause=0.3):
            path, reader_path = (
                get_path(index % MOUNT_COUNT, generation, f"restored{mount}")
                for index in (mount, mount + 1)
            )
            write_file(reader_path, data := make_content(mount, generation, 65536))
            clone_file(reader_path, f"{reader_path}.backup")
            with open_descriptor(reader_path, os.O_RDWR) as descriptor:
                os.pwrite(descriptor, POOL[:8192], 0)
            clone_file(f"{path}.backup", path)
            check_condition(
                read_file(reader_path) == data,
                "restored backup: an open returned the bytes from before the copy",
            )

"""Compares files that all mounts change in turn with a model of their bytes."""

import collections
import contextlib
import errno
import fcntl
import os
import random

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from history.content import POOL, check_bytes, describe_difference
from history.file_access import access_mapping, call_libc, map_file, open_descriptor, read_by_method
from history.recording import ViolationError, check_condition, record_operation
from history.state import (
    ALL_MOUNTS,
    MAPPING_BYTES,
    choose_mount,
    context,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    options,
    pending_times,
    stop_flag,
    wait_for_mounts,
)


class ModelFile:
    """A file that all mounts change in turn through descriptors and mappings, without locks."""

    def __init__(self, shard, name, trace, flag_choices):
        self.flag_choices = flag_choices
        self.paths = [get_path(mount, shard, name) for mount in ALL_MOUNTS]
        self.name = name[-1]
        self.trace = trace
        self.model, self.versions, self.descriptors, self.mappings = bytearray(), [b""], {}, {}
        self.dirty = set()
        self.storing_mount = None
        self.appending_mount = None
        self.has_append = False
        self.mtime = None

    def note_call(self, mount, text):
        self.trace.append(f"m{mount}{self.name}.{text}")

    def get_descriptor(self, mount, flags):
        if (mount, flags) not in self.descriptors:
            self.note_call(mount, f"open({flags:o})")
            self.descriptors[mount, flags] = os.open(self.paths[mount], flags)
        return self.descriptors[mount, flags]

    def get_mapping(self, mount):
        if mount not in self.mappings:
            self.mappings[mount] = map_file(self.get_descriptor(mount, os.O_RDWR), True)
        return self.mappings[mount]

    def close_descriptor(self, key):
        if key[1] == os.O_RDWR and key[0] in self.mappings:
            LIBC.munmap(self.mappings.pop(key[0]), MAPPING_BYTES)
        os.close(self.descriptors.pop(key))

    def commit_mount(self, mount):
        for key in [key for key in self.dirty if key[0] == mount]:
            method = random.choice(["fsync", "fsync", "close", "unlock"])
            self.note_call(mount, f"{method}({key[1]:o})")
            if method == "unlock":
                fcntl.flock(self.descriptors[key], fcntl.LOCK_SH)
                fcntl.flock(self.descriptors[key], fcntl.LOCK_UN)
            else:
                if method == "fsync":
                    os.fsync(self.descriptors[key])
                else:
                    self.close_descriptor(key)
            self.dirty.discard(key)
        self.appending_mount = None if self.appending_mount == mount else self.appending_mount
        if not self.dirty:
            self.versions, self.has_append = [bytes(self.model)], False

    def change_file(self, mount, limit, source):
        kind = random.choice(options.changes.split(","))
        offset = random.randrange(limit)
        length = random.randint(1, random.choice([50, 5000, limit]))
        if random.random() < 0.25:
            offset, length = offset // 4096 * 4096, length // 4096 * 4096 + 4096
        model, flags = self.model, random.choice(self.flag_choices)
        if kind == "append":
            offset, flags = len(model), random.choice([flags, os.O_WRONLY | os.O_APPEND])
            if offset > 2 * limit:
                kind, offset = "truncate", random.choice([0, random.randrange(limit)])
            elif self.appending_mount not in (None, mount):
                self.commit_mount(self.appending_mount)
        if kind == "store":
            flags = os.O_RDWR
            for other in set(ALL_MOUNTS) - {mount}:
                if other == self.storing_mount or os.fstat(
                    self.get_descriptor(mount, flags)
                ).st_size != len(model):
                    self.commit_mount(other)
            if self.storing_mount != mount:
                self.note_call(mount, "reopen")
                os.close(os.open(self.paths[mount], os.O_RDONLY))
            os.fstat(self.get_descriptor(mount, flags))
        if kind in ("store", "punch"):
            offset %= len(model) or 1
            if (length := min(length, len(model) - offset)) <= 0:
                return
        data = (
            bytes(length)
            if kind in ("punch", "zero")
            else POOL[(start := random.randrange(MIB)) : start + length]
        )
        if kind == "copy":
            for other in set(ALL_MOUNTS) - {mount}:
                source.commit_mount(other)
            start = random.choice(
                [0, 0, random.randrange(limit) // 4096 * 4096, random.randrange(limit)]
            )
            offset = random.choice(
                [0, 0, offset // 4096 * 4096, (len(model) + 4095) // 4096 * 4096 % (2 * limit)]
            )
            if not (
                data := bytes(
                    source.model[start : start + random.choice([length, 2 * limit, 2 * limit])]
                )
            ):
                return
            length = len(data)
        descriptor = self.get_descriptor(mount, flags)
        self.note_call(mount, f"{kind}({flags:o},{offset},{length})")
        self.dirty.add((mount, flags))
        previous = bytes(model)
        if kind in ("truncate", "empty"):
            offset, data = offset * (kind == "truncate"), b""
            del model[offset:]
        if kind not in ("age", "reserve"):
            model.extend(bytes(max(0, offset + length * (kind == "allocate") - len(model))))
            if kind != "allocate":
                model[offset : offset + len(data)] = data
        self.versions.append(bytes(model))
        self.mtime, count = None, len(data)
        if kind in ("write", "dsync", "append"):
            if kind == "append":
                self.appending_mount, self.has_append = mount, True
            count = os.pwritev(
                descriptor,
                [data[:7], data[7:]],
                offset,
                {"dsync": os.RWF_DSYNC, "append": os.RWF_APPEND * (not flags & os.O_APPEND)}.get(
                    kind, 0
                ),
            )
        elif kind == "splice":
            os.pwrite(context.scratch_descriptor, data, 0)
            os.lseek(descriptor, offset, 0)
            count = os.sendfile(descriptor, context.scratch_descriptor, 0, length)
        elif kind == "copy":
            with open_descriptor(source.paths[mount], os.O_RDONLY) as source_descriptor:
                count = os.copy_file_range(source_descriptor, descriptor, length, start, offset)
            self.note_call(mount, f"copied({start},{count})")
            check_condition(
                count, "short copy: copy_file_range returned 0 below the size of its source"
            )
        elif kind == "store":
            self.storing_mount = mount
            access_mapping(self.get_mapping(mount), offset, length, data)
        elif kind == "age":
            os.utime(descriptor, ns=(offset, offset))
            self.mtime = offset
        elif kind == "truncate":
            if random.random() < 0.7:
                os.ftruncate(descriptor, offset)
            else:
                os.truncate(self.paths[mount], offset)
        elif kind == "empty":
            os.close(os.open(self.paths[mount], os.O_WRONLY | os.O_TRUNC))
        else:
            call_libc(
                "fallocate",
                descriptor,
                {"punch": 3, "zero": 16, "allocate": 0, "reserve": 1}[kind],
                offset,
                length,
            )
        if count < len(data) and kind in ("write", "dsync", "append", "splice", "copy"):
            self.note_call(mount, f"short({count})")
            model[:] = (
                previous.ljust(offset, b"\0")[:offset] + data[:count] + previous[offset + count :]
            )
            self.versions.append(bytes(model))

    def check_file(self, mount):
        method = random.choice(
            ["read", "read", "mmap", "sendfile", "seek", "direct", "lock", "live", "live"]
        )
        if is_sabotaged() and self.model:
            write_file(self.paths[mount], b"sabotage", 0)
        if (
            method == "live"
            and (mount, os.O_RDWR) in self.descriptors
            and self.storing_mount in (None, mount)
            and self.appending_mount is None
            and self.flag_choices == [os.O_RDWR]
        ):
            self.note_call(mount, method)
            actual = read_by_method(self.descriptors[mount, os.O_RDWR], "read")
            return check_condition(
                actual == self.model[: len(actual)],
                lambda: f"cached read: {describe_difference(actual, self.model)}",
            )
        for other in ALL_MOUNTS:
            if other != mount or random.random() < 0.5:
                self.commit_mount(other)
        self.note_call(mount, f"check({method})")
        with contextlib.ExitStack() as stack:
            if method == "lock":
                fcntl.flock(descriptor := self.get_descriptor(mount, os.O_RDONLY), fcntl.LOCK_SH)
                stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
            else:
                descriptor = stack.enter_context(
                    open_descriptor(
                        self.paths[mount], os.O_RDONLY | os.O_DIRECT * (method == "direct")
                    )
                )
            actual, status = read_by_method(descriptor, method), os.fstat(descriptor)
        check_bytes(actual, self.model, "order of changes")
        check_condition(
            status.st_size == len(self.model),
            f"file size: size {status.st_size}, expected {len(self.model)}",
        )
        check_condition(
            self.mtime in (None, status.st_mtime_ns),
            f"order of changes: mtime {status.st_mtime_ns}, expected {self.mtime}",
        )

    def close_all(self):
        """Return the errors of fsync and close."""
        outcomes = [
            get_outcome(os.fsync, descriptor)
            for key, descriptor in self.descriptors.items()
            if key[1]
        ]
        return set(
            outcomes + [get_outcome(self.close_descriptor, key) for key in list(self.descriptors)]
        ) - {"ok"}

    def check_confirmed_bytes(self):
        """After a reported loss, each byte is from the last confirmed version or a later one."""
        actual, minimum_size = read_file(random.choice(self.paths)), min(map(len, self.versions))
        check_condition(
            len(actual) >= minimum_size,
            f"confirmed data: size {len(actual)} is below {minimum_size}",
        )
        for start in range(0, minimum_size if self.has_append else len(actual), 512):
            block = actual[
                start : min(start + 512, minimum_size if self.has_append else len(actual))
            ]
            candidates = [
                version[start : start + len(block)].ljust(len(block), b"\0")
                for version in self.versions
            ]
            check_condition(
                block in candidates
                or all(byte in column for byte, *column in zip(block, *candidates, strict=False)),
                f"confirmed data: unknown bytes near offset {start} of {self.name}",
            )


def run_file_model(key):
    for index in count_rounds():
        trace = collections.deque(maxlen=60)
        since = get_time()
        limit = random.choice([9000, 60000, 60000, 400000, 1500000])
        flag_choices = random.choice(
            [
                [os.O_RDWR],
                [os.O_RDWR],
                [os.O_WRONLY],
                [os.O_RDWR, os.O_WRONLY, os.O_RDWR | os.O_DIRECT],
            ]
        )
        files = [
            ModelFile(index, f"model{key}.{index}{suffix}", trace, flag_choices) for suffix in "ab"
        ]
        with record_operation("model_create") as outcome:
            for file in files:
                write_file(file.paths[choose_mount()], b"")
        if outcome["result"] != "ok":
            continue
        mount = choose_mount()
        for _ in range(random.choice([12, 60, 200])):
            if outcome["result"] != "ok" or stop_flag[0]:
                break
            mount = random.choice([mount, choose_mount(), choose_mount()])
            (file, source) = random.sample(files, 2)
            with record_operation("model_step", since=since) as outcome:
                try:
                    if random.random() < 0.25 or len(file.versions) > 12:
                        file.check_file(mount)
                    else:
                        file.change_file(mount, limit, source)
                    if get_time() - pending_times[context.worker_index] > 3:
                        outcome["detail"] = " ".join(list(trace)[-12:])
                except (ViolationError, OSError) as error:
                    outcome["detail"] = " ".join(trace)
                    if (errors := files[0].close_all() | files[1].close_all()) and isinstance(
                        error, ViolationError
                    ):
                        raise OSError(getattr(errno, errors.pop()), "a loss was reported") from None
                    if isinstance(error, ViolationError):
                        matches = [
                            get_outcome(read_file, path) == "ok" and read_file(path) == file.model
                            for path in file.paths
                        ]
                        outcome["detail"] += f" now={matches}"
                    raise
        is_exact = outcome["result"] == "ok"
        with record_operation("model_close", since=since) as last_outcome:
            if errors := files[0].close_all() | files[1].close_all():
                is_exact, last_outcome["detail"] = False, " ".join(trace)
                raise OSError(getattr(errno, errors.pop()), "close")
        wait_for_mounts()
        with record_operation("model_final") as last_outcome:
            for file in files * (outcome["result"] != "VIOLATION"):
                if is_exact:
                    file.versions, file.has_append = [bytes(file.model)], False
                if is_exact or not any("copy" in call for call in trace):
                    last_outcome["detail"] = f"{outcome['result']} {' '.join(trace)}"
                    file.check_confirmed_bytes()
            last_outcome["detail"] = ""
        for file in files:
            get_outcome(os.unlink, random.choice(file.paths))

"""Checks that no mount reads an older value than an acknowledged one."""

import os
import random
import struct

from harness.calls import get_outcome
from harness.files import read_file, write_file
from history.file_access import make_acl, open_descriptor, rename_with_flags
from history.recording import check_condition, record_operation
from history.state import (
    REGISTER_INDEX,
    acknowledged,
    choose_mount,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    observed,
    register_reads,
)

REGISTER_KINDS = (
    "xattr",
    "owner",
    "symlink",
    "mtime",
    "size",
    "sequence",
    "listing",
    "directory",
    "acl",
    "content",
    "directory_owner",
    "scan",
)


def write_register(kind, root, value):
    path = f"{root}/{kind}"
    if kind == "xattr":
        os.setxattr(path, "user.value", b"%d" % value)
    elif kind in ("owner", "directory_owner"):
        os.chown(path, value, 0)
    elif kind == "symlink":
        os.symlink(str(value), f"{path}.{value}")
        os.rename(f"{path}.{value}", path)
    elif kind == "mtime":
        os.utime(path, ns=(value, value))
    elif kind == "size":
        if value % 2:
            os.truncate(path, value)
        else:
            extend_file(path, value)
    elif kind in ("sequence", "listing"):
        write_file(f"{path}/step-{value}.tmp", b"%d" % value)
        os.rename(f"{path}/step-{value}.tmp", f"{path}/step-{value}")
        get_outcome(os.unlink, f"{path}/step-{value - 40}")
    elif kind == "directory":
        os.mkdir(f"{path}.{value}")
        os.mkdir(f"{path}.{value}/{value}")
        rename_with_flags(f"{path}.{value}", path, 2)
    elif kind == "acl":
        os.setxattr(
            path,
            "system.posix_acl_access",
            make_acl(0)[:16] + struct.pack("<I", value) + make_acl(0)[20:],
        )
    else:
        for name in [path] if kind == "content" else [f"{path}/{index}" for index in range(6)]:
            with open_descriptor(
                name, os.O_CREAT | random.choice([os.O_WRONLY, os.O_RDWR])
            ) as descriptor:
                os.pwrite(descriptor, b"%8d" % value, 0)
                if value % 2:
                    os.utime(descriptor, ns=(5, 5))


def extend_file(path, size):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"x", size - 1)


def read_register(kind, root, expected):
    path = f"{root}/{kind}"
    if kind == "sequence":
        # The absent name is looked up too, so that its lease exists when the name is created.
        return (
            expected + 1
            if os.path.exists(f"{path}/step-{expected + 1}")
            else int(read_file(f"{path}/step-{expected}"))
        )
    if kind in ("listing", "directory"):
        return max(
            int(name.removeprefix("step-")) for name in os.listdir(path) if "tmp" not in name
        )
    if kind == "scan":
        return min(int(read_file(f"{path}/{name}")) for name in os.listdir(path))
    return {
        "xattr": lambda: int(os.getxattr(path, "user.value")),
        "symlink": lambda: int(os.readlink(path)),
        "mtime": lambda: os.stat(path).st_mtime_ns,
        "size": lambda: os.stat(path).st_size,
        "acl": lambda: struct.unpack_from("<I", os.getxattr(path, "system.posix_acl_access"), 16)[
            0
        ],
        "content": lambda: int(read_file(path)),
    }.get(kind, lambda: os.stat(path).st_uid)()


def run_register_writer(key):
    """Raise a value that is stored in one kind of name, attribute or content. Readers poll it."""
    for value in count_rounds():
        index = int(get_time() * 2 + key * 6) % len(REGISTER_KINDS)
        with record_operation("register_write", [mount := choose_mount()]) as outcome:
            outcome["detail"] = REGISTER_KINDS[index]
            observed[REGISTER_INDEX + key * 20 + index] += 1
            write_register(
                REGISTER_KINDS[index],
                get_path(mount, index + key, f"registers{key}"),
                value := observed[REGISTER_INDEX + key * 20 + index],
            )
            acknowledged[REGISTER_INDEX + key * 20 + index] = value + is_sabotaged()


def run_register_reader(mount):
    for _ in count_rounds():
        key = int(get_time() * 4) % 2
        index = int(get_time() * 2 + key * 6) % len(REGISTER_KINDS)
        with record_operation("register_read", [mount], pause=0.004) as outcome:
            kind, slot = REGISTER_KINDS[index], REGISTER_INDEX + key * 20 + index
            for _ in range(5 * bool(acknowledged[slot])):
                outcome["detail"], expected = kind, max(acknowledged[slot], register_reads[slot])
                try:
                    actual = read_register(
                        kind, get_path(mount, index + key, f"registers{key}"), expected
                    )
                except FileNotFoundError:
                    if kind == "sequence" and observed[slot] >= expected + 40:
                        continue
                    raise
                check_condition(
                    actual >= expected,
                    f"stale read: m{mount} read {actual} from {kind}, expected {expected}",
                )
                if kind not in ("content", "scan", "size"):
                    register_reads[slot] = max(register_reads[slot], actual)

"""Workers that compare the usage and the refusals of quotas with models."""

import collections
import concurrent.futures
import errno
import os
import random
import time

from harness.calls import get_outcome, start_thread
from harness.files import MIB, write_file
from harness.libc import LIBC
from history.content import POOL
from history.file_access import call_libc, open_descriptor
from history.recording import check_condition, record_operation
from history.state import (
    MOUNT_COUNT,
    choose_mount,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    options,
    wait_for_mounts,
)

QUOTA_STEP_BYTES, RACE_BYTE_LIMIT, RACE_INODE_LIMIT, RACE_USER = 128 << 10, 4 * MIB, 60, 1500


def run_quota_model(_):
    """Write from all mounts into a quota tree, and compare the refusals with the modelled usage."""
    byte_limit, inode_limit, sizes = 6 * MIB, 16, None
    for _ in count_rounds():
        with record_operation("quota", pause=0.05) as outcome:
            root = get_path(choose_mount(), 0, "quota")
            name = f"{random.randrange(4)}/{random.randrange(5)}"
            if sizes is None:
                wait_for_mounts()
                for path in [
                    f"{root}/{index}/{member}"
                    for index in range(4)
                    for member in os.listdir(f"{root}/{index}")
                ]:
                    os.unlink(path)
                sizes = {}
            call = random.choice(
                ["append", "append", "allocate", "overwrite", "unlink", "truncate", "rename"]
            )
            length = random.choice([1, 16, 100, 250]) * 4096
            usage, size, path = sum(sizes.values()), sizes.get(name, 0), f"{root}/{name}"
            outcome["detail"] = (
                f"{root[-12:]} {call} {name} length={length} size={size} usage={usage} "
                f"inodes={len(sizes) + 5}"
            )
            if name not in sizes:
                result = get_outcome(write_file, path, bytes(2 * MIB * is_sabotaged()))
                if result not in ("ok", "EDQUOT"):
                    raise OSError(getattr(errno, result), "create")
                check_condition(
                    len(sizes) + 5 <= inode_limit
                    if result == "ok"
                    else len(sizes) + 5 >= inode_limit or usage >= byte_limit,
                    f"inode quota: create gave {result}",
                )
                sizes |= {name: 0} if result == "ok" else {}
            elif call == "unlink":
                os.unlink(path)
                sizes.pop(name)
            elif call == "rename":
                os.rename(
                    path, f"{root}/{(target := f'{random.randrange(4)}/{random.randrange(5)}')}"
                )
                sizes[target] = sizes.pop(name)
            elif call == "truncate":
                os.truncate(path, size // 8192 * 4096)
                sizes[name] = size // 8192 * 4096
            else:
                with open_descriptor(path, os.O_WRONLY) as descriptor:
                    try:
                        if call == "overwrite":
                            os.pwrite(descriptor, POOL[: min(size, length)], 0)
                        else:
                            sizes[name] += (
                                os.pwrite(descriptor, POOL[:length], size)
                                if call == "append"
                                else call_libc("fallocate", descriptor, 0, size, length) or length
                            )
                    except OSError as error:
                        if error.errno != errno.EDQUOT:
                            raise
                        check_condition(
                            call != "overwrite" and usage + length > byte_limit,
                            "byte quota: false EDQUOT",
                        )
                check_condition(
                    sum(sizes.values()) <= byte_limit, "byte quota: the quota was exceeded"
                )
            outcome["detail"] = ""
        sizes = sizes if outcome["result"] == "ok" else None


def run_usage_model(key):
    """Change sparse, reserved and cloned blocks, and compare st_blocks and the quota's usage."""
    block_bytes, files = 65536, None
    for number in count_rounds():
        with record_operation("usage", pause=0.05) as outcome:
            root = get_path(mount := choose_mount(), 0, "usage")
            if files is None:
                wait_for_mounts()
                for name in os.listdir(root):
                    os.unlink(f"{root}/{name}")
                files, trace = {}, collections.deque(maxlen=8)
            name, other = random.sample("abcd", 2)
            call = random.choice(
                [
                    "write",
                    "allocate",
                    "reserve",
                    "punch",
                    "zero",
                    "truncate",
                    "copy",
                    "copy",
                    "replace",
                    "unlink",
                ]
            )
            first = random.randrange(30)
            count = random.choice([1, 3, 16, 20])
            file = files.setdefault(name, {"size": 0, "written": set(), "reserved": set()})
            blocks = set(range(first, first + count))
            trace.append(f"m{mount}.{call}({name},{other},{first},{count})")
            outcome["detail"] = " ".join(trace)
            with open_descriptor(f"{root}/{name}", os.O_CREAT | os.O_WRONLY) as descriptor:
                if call == "write":
                    os.pwrite(descriptor, POOL[: count * block_bytes], first * block_bytes)
                    file["written"] |= blocks - {first} if is_sabotaged() else blocks
                elif call == "truncate":
                    os.ftruncate(descriptor, first * block_bytes)
                    for kind in ("written", "reserved") if first <= file["size"] else ():
                        file[kind] = {block for block in file[kind] if block < first}
                    file["size"] = first
                elif call == "copy" and files.get(other, {}).get("size") and not file["written"]:
                    with open_descriptor(f"{root}/{other}", os.O_RDONLY) as source:
                        while os.copy_file_range(source, descriptor, 8 * MIB):
                            pass
                    file["written"] = set(files[other]["written"])
                    file["size"] = max(file["size"], files[other]["size"])
                    if os.fstat(descriptor).st_blocks * 512 // block_bytes != len(
                        file["written"] | file["reserved"]
                    ):
                        # The kernel has copied the bytes, and so has filled the holes.
                        file["written"] = set(range(files[other]["size"]))
                elif call in ("allocate", "reserve", "punch", "zero"):
                    call_libc(
                        "fallocate",
                        descriptor,
                        {"punch": 3, "zero": 16, "allocate": 0, "reserve": 1}[call],
                        first * block_bytes,
                        count * block_bytes,
                    )
                    file["written"] -= blocks if call in ("punch", "zero") else set()
                    file["reserved"] = (
                        file["reserved"] - blocks if call == "punch" else file["reserved"] | blocks
                    )
                if call in ("write", "allocate", "zero"):
                    file["size"] = max(file["size"], first + count)
            actual = (
                os.stat(get_path(choose_mount(), 0, f"usage/{name}")).st_blocks * 512 / block_bytes
            )
            check_condition(
                actual == len(file["written"] | file["reserved"]),
                f"block count: st_blocks has {actual} blocks for {file}",
            )
            if call == "unlink":
                os.unlink(f"{root}/{name}")
                files.pop(name)
            elif call == "replace":
                os.rename(f"{root}/{name}", f"{root}/{other}")
                files[other] = files.pop(name)
            if number % 25 == 0:
                expected = (
                    sum(len(file["written"] | file["reserved"]) for file in files.values())
                    * block_bytes
                )
                deadline = get_time() + 45
                while (
                    actual := (status := os.statvfs(root)).f_frsize
                    * (status.f_blocks - status.f_bfree)
                ) != expected and get_time() < deadline:
                    time.sleep(0.3)
                check_condition(
                    actual == expected, f"quota usage: df shows {actual} bytes, expected {expected}"
                )
            outcome["detail"] = ""
        files = files if outcome["result"] == "ok" else None


def fill_quota(directory, kind, user, source_path):
    """Add to a quota until EDQUOT, and return the number of accepted bytes or inodes."""
    LIBC.setfsuid(user)
    total = 0
    try:
        while True:
            call = random.choice(options.quota_calls.split(","))
            path = f"{directory}/{call}{random.getrandbits(48)}"
            if kind == "inodes":
                random.choice(
                    [
                        os.mkdir,
                        os.mknod,
                        lambda path: os.symlink("x", path),
                        lambda path: write_file(path, b""),
                    ]
                )(path)
                total += 1
                continue
            descriptor = os.open(
                path, os.O_CREAT | (os.O_WRONLY | os.O_APPEND if call == "append" else os.O_RDWR)
            )
            try:
                if call == "clone":
                    with open_descriptor(source_path, os.O_RDONLY) as source:
                        total += os.copy_file_range(source, descriptor, MIB)
                elif call in ("allocate", "store"):
                    call_libc("fallocate", descriptor, 0, 0, QUOTA_STEP_BYTES)
                    total += QUOTA_STEP_BYTES
                for _ in range(random.randint(1, 4) * (call in ("write", "append"))):
                    total += os.write(descriptor, POOL[:QUOTA_STEP_BYTES])
                    time.sleep(random.choice([0, 0.1, 0.5]))
                if call == "store":
                    result = get_outcome(os.pwrite, descriptor, POOL[:QUOTA_STEP_BYTES], 0)
                    check_condition(result != "EDQUOT", "reservation: EDQUOT in an allocated range")
            finally:
                result = get_outcome(os.close, descriptor)
                check_condition(
                    result not in ("EDQUOT", "ENOSPC"),
                    f"accepted bytes: close gave {result} after {call}",
                )
                if result != "ok":
                    raise OSError(getattr(errno, result), "close")
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    return total


def run_quota_race(key):
    """Fill a tree's or a user's quota from all mounts and shards at once, and check the sum."""
    user = RACE_USER * key
    for index in count_rounds():
        wait_for_mounts()
        kind, root = "inodes" if index % 5 == 4 else "bytes", f"quota_race{key}"
        root += "_inodes" * (kind == "inodes")
        with record_operation("quota_race_reset") as outcome:
            for directory in [
                get_path(0, 0, f"quota_race{key}{suffix}/{part}")
                for suffix in ("", "_inodes")
                for part in range(4)
            ]:
                for entry in os.scandir(directory):
                    (os.rmdir if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)
        if outcome["result"] != "ok":
            continue
        with record_operation("quota_race", pause=0.5) as outcome:
            outcome["detail"] = f"key={key} {kind}"
            futures = [
                start_thread(
                    fill_quota,
                    get_path(number % MOUNT_COUNT, 0, f"{root}/{number % 4}"),
                    kind,
                    user,
                    get_path(number % MOUNT_COUNT, number % 4, "quota_source"),
                )
                for number in range(6)
            ]
            concurrent.futures.wait(futures)
            total = sum(future.result() for future in futures)
            limit = RACE_INODE_LIMIT - 5 * (not user) if kind == "inodes" else RACE_BYTE_LIMIT
            names = [
                entry
                for part in range(4)
                for entry in os.scandir(get_path(choose_mount(), 0, f"{root}/{part}"))
            ]
            stored = (
                len(names)
                if kind == "inodes"
                else sum(entry.stat().st_blocks * 512 for entry in names)
            )
            check_condition(
                stored == total, f"quota usage: {stored} {kind} are stored, {total} were accepted"
            )
            description = "inode quota" if kind == "inodes" else "byte quota"
            check_condition(
                total <= limit - is_sabotaged(0.5),
                f"{description}: {total} {kind} were accepted, limit={limit}",
            )
            is_at_other_limit = user and len(names) >= RACE_INODE_LIMIT
            check_condition(
                total == limit or is_at_other_limit,
                f"byte quota: false EDQUOT at {total} {kind}, limit={limit}",
            )
            outcome["detail"] = ""

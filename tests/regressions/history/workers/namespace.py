"""Workers for names, links, listings and attributes."""

import collections
import contextlib
import errno
import os
import random
import shutil
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from history.content import make_content, parse_content
from history.file_access import describe_entry, make_acl, open_descriptor, rename_with_flags
from history.recording import check_condition, record_operation
from history.state import (
    MOUNT_COUNT,
    RACE_INDEX,
    choose_mount,
    context,
    count_rounds,
    epochs,
    get_path,
    is_sabotaged,
    observed,
    wait_for_mounts,
)


def choose_tree_path(key):
    return f"{random.choice(context.shard_directories)}/" + "/".join(
        [f"names{key}", *random.choices("ab", k=random.choice([1, 1, 2, 2, 3]))]
    )


def create_operations(number):
    return {
        "mkdir": lambda path, _: os.mkdir(path),
        "rmdir": lambda path, _: os.rmdir(path),
        "unlink": lambda path, _: os.unlink(path),
        "create": lambda path, _: write_file(path, b"%d" % number, os.O_EXCL),
        "rewrite": lambda path, _: write_file(path, b"%d" % number),
        "touch": lambda path, _: os.close(os.open(path, os.O_CREAT | os.O_RDONLY, 0o666)),
        "append": lambda path, _: write_file(path, b"+", os.O_APPEND),
        "rename": os.rename,
        "link": lambda *paths: os.link(*paths, follow_symlinks=False),
        "noreplace": lambda *paths: rename_with_flags(*paths, 1),
        "exchange": lambda *paths: rename_with_flags(*paths, 2),
        "symlink": lambda path, _: os.symlink(f"absent/{number}", path),
        "chmod": lambda path, _: os.chmod(
            path, [0o777, 0o755, 0o700, 0o1777, 0o2777, 0o666, 0o6777][number % 7]
        ),
        "chown": lambda path, _: os.chown(path, 1001 + number % 2, [-1, 1001, 1002][number % 3]),
        "utimens": lambda path, _: os.utime(path, ns=(number, number)),
        "truncate": lambda path, _: os.truncate(path, 20 + number % 997),
        "setxattr": lambda path, _: os.setxattr(
            path, f"user.{number % 2}", b"%d" % number, number % 3
        ),
        "acl": lambda path, _: os.setxattr(
            path, "system.posix_acl_" + ["access", "default"][number % 2], make_acl(number)
        ),
        "access": lambda path, _: (
            [os.access(path, mode, effective_ids=True) for mode in (1, 2, 4)]
            if os.stat(path)
            else None
        ),
        "removexattr": lambda path, _: os.removexattr(path, f"user.{number % 2}"),
        "read": lambda path, _: read_file(path),
        "describe": lambda path, _: describe_entry(path),
    }


def run_namespace_model(key):
    """Apply each operation to a random mount and to a local directory, and compare the results."""
    reference = f"{context.cluster.scratch_directory}/reference"
    is_synchronized = False
    trace = collections.deque(maxlen=10)
    os.umask(0)
    for number in count_rounds():
        with record_operation("namespace") as outcome:
            if not is_synchronized:
                wait_for_mounts()
                for path in [
                    f"{root}/{directory}/names{key}"
                    for root in (reference, random.choice(context.cluster.mounts))
                    for directory in context.shard_directories
                ]:
                    if os.path.exists(path):
                        shutil.rmtree(path)
                    (os.makedirs if path.startswith(reference) else os.mkdir)(path)
            operations = create_operations(number)
            name = random.choice(
                [*operations, "mkdir", "mkdir", "unlink", "rename", "rename", "create"]
            )
            paths = [choose_tree_path(key), choose_tree_path(key)]
            if is_sabotaged():
                get_outcome(os.mkdir, f"{context.cluster.mounts[0]}/{paths[0]}")
            steps = [(name, paths)] + [
                (random.choice(["describe", "describe", "read"]), [path, path]) for path in paths
            ]
            for name, paths in steps:
                results = []
                mount = choose_mount()
                user = random.choice([0, 0, 1001, 1002]) * (key % 2)
                for root in (reference, context.cluster.mounts[mount]):
                    try:
                        os.setegid(user)
                        os.seteuid(user)
                        results.append(operations[name](*[f"{root}/{path}" for path in paths]))
                    except OSError as error:
                        if error.errno in (
                            errno.ENOSPC,
                            errno.EIO,
                            errno.ENOTCONN,
                            errno.ECONNABORTED,
                        ):
                            outcome["detail"] = f"m{mount} {name} {paths}"
                            raise
                        results.append(errno.errorcode[error.errno])
                    finally:
                        os.seteuid(0)
                        os.setegid(0)
                check_condition(
                    results[0] == results[1],
                    f"namespace model: m{mount} u{user} {name} {paths}: expected, actual = "
                    f"{results} after {list(trace)}",
                )
                if results[0] is None:
                    trace.append(f"m{mount} u{user} {name}#{number} {' '.join(paths)}")
        is_synchronized = outcome["result"] == "ok"


def run_lease_holder(mount):
    for _ in count_rounds():
        get_outcome(
            random.choice([os.lstat, os.lstat, os.lstat, os.listdir, read_file]),
            f"{context.cluster.mounts[mount]}/{choose_tree_path(random.randrange(2))}",
        )
        time.sleep(0.015)


def run_name_race(mount):
    for _ in count_rounds():
        with record_operation("name_race", [mount], pause=0):
            number = observed[RACE_INDEX]
            for kind, outcome in (
                (
                    "exclusive",
                    get_outcome(
                        write_file,
                        get_path(mount, number, f"race/e{number}"),
                        b"",
                        os.O_EXCL * (not is_sabotaged()),
                    ),
                ),
                (
                    "rename",
                    get_outcome(
                        os.rename,
                        get_path(mount, number, f"race/t{number}"),
                        get_path(mount, number + 1, f"race/t{number + 1}"),
                    ),
                ),
            ):
                if outcome == "ok":
                    check_condition(
                        get_outcome(os.mkdir, f"{context.cluster.scratch_directory}/{kind}{number}")
                        == "ok",
                        f"name race: two winners of {kind} {number}",
                    )
                elif outcome not in ("EEXIST", "ENOENT"):
                    raise OSError(getattr(errno, outcome), kind)
            if get_outcome(os.stat, get_path(mount, number + 1, f"race/t{number + 1}")) == "ok":
                with context.race_mutex:
                    observed[RACE_INDEX] = max(observed[RACE_INDEX], number + 1)
            elif epochs[mount] % 2 == 0:
                check_condition(
                    observed[RACE_INDEX] > number,
                    f"cross-shard operation: directory t{number} has vanished",
                )
        time.sleep(0.25 - time.monotonic() % 0.25)


def run_lister(_):
    for number in count_rounds():
        mount = number % MOUNT_COUNT
        with record_operation("readdir", [mount], pause=0.3):
            names = ["s1"] * is_sabotaged(0.3)
            for entry in os.scandir(get_path(mount, 1, "listing")):
                names.append(entry.name)
                if len(names) % 200 == 0:
                    path = get_path(choose_mount(), 1, f"listing/v{random.randrange(40)}")
                    get_outcome(os.unlink if os.path.exists(path) else os.mknod, path)
                    time.sleep(0.1)
            check_condition(
                sorted(name for name in names if name[0] == "s")
                == sorted(f"s{index}" for index in range(1200)),
                f"readdir: wrong listing of {len(names)} names",
            )


def run_token_mover(key):
    """Move files and directories from all mounts. The final walk checks that none has vanished."""
    for _ in count_rounds():
        with record_operation("token_move", [mount := key % MOUNT_COUNT], pause=0.005) as outcome:
            paths = []
            try:
                for is_source in (True, False):
                    path = get_path(mount, random.randrange(4), "tokens")
                    while (
                        names := [name for name in os.listdir(path) if is_source or name[0] == "d"]
                    ) and random.random() < 0.75:
                        path = f"{path}/{random.choice(names)}"
                        if os.path.basename(path)[0] == "f":
                            break
                    paths.append(path)
                outcome["detail"] = str(paths)
                if not paths[0].endswith("tokens"):
                    if os.path.basename(paths[0])[0] == "f":
                        check_condition(
                            read_file(paths[0]) == os.path.basename(paths[0]).encode(),
                            "cross-shard operation: wrong file",
                        )
                    os.rename(paths[0], f"{paths[1]}/{os.path.basename(paths[0])}")
            except OSError as error:
                # ESTALE is documented for directories that keep moving.
                if error.errno not in (errno.ENOENT, errno.EINVAL, errno.ESTALE):
                    raise
            outcome["detail"] = ""


def run_link_race(key):
    """Link other workers' names across shards during their removal. Own names must stay intact."""
    mount, model = key % MOUNT_COUNT, None

    def get_name_path(owner, slot):
        return get_path(mount, owner + slot, f"link{owner}.{slot}")

    for generation in count_rounds():
        with record_operation("link_race", [mount]) as outcome:
            if model is None:
                for slot in range(4):
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(get_name_path(key, slot))
                model = {}
            slot, other = random.sample(range(4), 2)
            path = get_name_path(key, slot)
            call = random.choice(
                ["link"] * 4 + ["create", "unlink", "unlink", "rename", "exchange"]
            )
            outcome["detail"] = f"{call} {slot} {other} {model}"
            if slot not in model and call == "create":
                write_file(
                    path, make_content(key, generation, random.choice([50, 9000])), os.O_EXCL
                )
                model[slot] = os.stat(path).st_ino, (key, generation)
            elif slot not in model:
                result = get_outcome(
                    os.link, get_name_path(random.randrange(6), random.randrange(4)), path
                )
                if result == "ok":
                    model[slot] = os.stat(path).st_ino, None
                elif result != "ENOENT":
                    raise OSError(getattr(errno, result), "link")
            elif call == "unlink":
                os.unlink(path)
                del model[slot]
            elif call == "rename":
                os.rename(path, get_name_path(key, other))
                if model.get(other, [0])[0] != model[slot][0]:
                    model[other] = model.pop(slot)
            elif call == "exchange" and other in model:
                rename_with_flags(path, get_name_path(key, other), 2)
                model[slot], model[other] = model[other], model[slot]
            if is_sabotaged():
                get_outcome(os.unlink, path)
            for slot in range(4):
                result = get_outcome(os.stat, path := get_name_path(key, slot))
                if result not in ("ok", "ENOENT"):
                    raise OSError(getattr(errno, result), "stat")
                check_condition(
                    (result == "ok") == (slot in model),
                    f"cross-shard operation: stat of slot {slot} gave {result}",
                )
                if slot in model:
                    (inode, identity), status = model[slot], os.stat(path)
                    name_count = sum(entry[0] == inode for entry in model.values())
                    check_condition(
                        status.st_ino == inode and status.st_nlink >= name_count,
                        f"cross-shard operation: slot {slot} has {status}",
                    )
                    parsed = parse_content(read_file(path))
                    check_condition(
                        identity in (None, parsed), f"confirmed data: slot {slot} has {parsed}"
                    )
                    model[slot] = inode, parsed
            outcome["detail"] = ""
        model = model if outcome["result"] == "ok" else None


def check_link_counts():
    paths = [
        get_path(0, owner + slot, f"link{owner}.{slot}") for owner in range(6) for slot in range(4)
    ]
    statuses = [os.stat(path) for path in paths if os.path.exists(path)]
    counts = collections.Counter(status.st_ino for status in statuses)
    check_condition(
        all(status.st_nlink == counts[status.st_ino] for status in statuses),
        f"cross-shard operation: link counts differ from the names: {statuses}",
    )


def run_attribute_limits(_):
    """Check times, link counts of directories, limits, and the boundary of a quota tree."""
    for index in count_rounds():
        name = f"limits{index}"
        with record_operation("attribute_limits", pause=0.5):
            os.mkdir(root := get_path(choose_mount(), index, name))
            os.utime(root, ns=(1, 1))
            for number in range(3):
                os.mkdir(get_path(mount := choose_mount(), index + number, f"{name}.part"))
                os.rename(
                    get_path(mount, index + number, f"{name}.part"),
                    get_path(mount, index, f"{name}/{number}"),
                )
                with open_descriptor(
                    get_path(choose_mount(), index, name), os.O_RDONLY
                ) as descriptor:
                    status = os.fstat(descriptor)
                check_condition(
                    status.st_nlink == number + 3 + is_sabotaged() and status.st_mtime_ns > 1,
                    f"directory attributes: {status} after {number + 1} directories",
                )
            write_file(path := f"{root}/{'n' * 255}", b"x")
            os.utime(path, ns=(time_ns := random.randrange(-(2**62), 2**62), time_ns))
            read_file(other_path := get_path(choose_mount(), index, f"{name}/{'n' * 255}"))
            status = os.stat(other_path)
            check_condition(
                status.st_atime_ns == status.st_mtime_ns == time_ns,
                f"file times: {status}, expected {time_ns}",
            )
            quota_root = f"{root.rsplit('/', 2)[0]}/{context.shard_directories[0]}/quota_race0"
            quota_path = f"{quota_root}/{index % 4}/foreign"
            for description, expected, actual in [
                ("attribute limit", "ENAMETOOLONG", get_outcome(os.mknod, path + "n")),
                ("attribute limit", "ok", get_outcome(os.symlink, "t" * 4095, f"{root}/link")),
                ("attribute limit", "ok", get_outcome(os.setxattr, path, "user.a", bytes(40000))),
                (
                    "attribute limit",
                    "E2BIG",
                    get_outcome(os.setxattr, other_path, "user.b", bytes(40000)),
                ),
                ("size limit", "EFBIG", get_outcome(os.truncate, path, 2**50 + 1)),
                ("quota boundary", "EXDEV", get_outcome(os.link, path, quota_path)),
                ("quota boundary", "EXDEV", get_outcome(os.rename, path, quota_path)),
            ]:
                if actual in ("EIO", "ESTALE", "ENOSPC", "ENOTCONN", "ECONNABORTED"):
                    raise OSError(getattr(errno, actual), description)
                check_condition(actual == expected, f"{description}: {actual}, expected {expected}")
            shutil.rmtree(root)

"""Workers for the `tree` and `trash` commands."""

import contextlib
import functools
import os
import random
import shutil
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from history.content import make_content, parse_content
from history.file_access import (
    describe_entry,
    open_descriptor,
    raise_error,
    read_by_method,
    run_tool,
)
from history.recording import check_condition, record_operation
from history.state import (
    ALL_MOUNTS,
    MOUNT_COUNT,
    choose_mount,
    context,
    count_rounds,
    get_path,
    get_time,
    is_sabotaged,
    options,
    wait_for_mounts,
)


def describe_tree(root):
    paths = [
        os.path.join(parent, name)
        for parent, directories, files in os.walk(root, onerror=raise_error)
        for name in directories + files
    ]
    return {os.path.relpath(path, root): describe_entry(path) for path in paths}


def choose_path(shard, name):
    return get_path(choose_mount(), shard, name)


def check_tree(description, expected, root):
    actual = describe_tree(root)
    differences = [
        (name, expected.get(name), actual.get(name))
        for name in expected | actual
        if expected.get(name) != actual.get(name)
    ]
    check_condition(not differences, f"{description}: {root} differs in {differences[:3]}")


def run_tree_commands(key):
    for index in count_rounds():
        wait_for_mounts()
        source = functools.partial(choose_path, index, f"source{key}.{index}")
        clone = functools.partial(choose_path, index + 1, f"clone{key}.{index}")
        with record_operation("tree_commands", pause=0.5):
            os.mkdir(source())
            for number in range(3):
                os.mkdir(path := get_path(0, index + number, f"part{key}.{index}"))
                for member in range(4):
                    write_file(
                        f"{path}/{member}",
                        make_content(number, member, random.choice([30, 5000, 200000])),
                    )
                    os.utime(f"{path}/{member}", ns=(index, index))
                os.setxattr(f"{path}/1", "user.index", b"%d" % index)
                os.symlink("1", f"{path}/link")
                os.rename(path, get_path(0, index, f"source{key}.{index}/{number}"))
            os.link(f"{(path := source())}/0/0", f"{path}/1/hard")
            expected = describe_tree(source())
            mount = choose_mount()
            run_tool(
                "tree",
                random.choice(["clone", "clone", "copy"]),
                get_path(mount, index, f"source{key}.{index}"),
                get_path(mount, index + 1, f"clone{key}.{index}"),
            )
            if is_sabotaged(0.5):
                os.chmod(f"{clone()}/2/2", 0o600)
            check_tree("tree copy", expected, clone())
            run_tool("tree", "seal", source())
            for mount in ALL_MOUNTS:
                check_tree(
                    "sealed tree", expected, path := get_path(mount, index, f"source{key}.{index}")
                )
                outcomes = [
                    get_outcome(write_file, f"{path}/1/1", b"x", 0),
                    get_outcome(os.unlink, f"{path}/2/0"),
                    get_outcome(os.mkdir, f"{path}/0/new"),
                ]
                check_condition("ok" not in outcomes, f"sealed tree: {outcomes}")
            time.sleep(random.choice([0, 2]))
            run_tool("tree", "unseal", source())
            write_file(f"{source()}/1/1", changed := make_content(9, index, 7000), 0)
            os.unlink(f"{source()}/2/0")
            for mount in ALL_MOUNTS:
                path = get_path(mount, index, f"source{key}.{index}")
                check_condition(
                    read_file(f"{path}/1/1")[:7000] == changed
                    and not os.path.exists(f"{path}/2/0"),
                    f"unsealed tree: m{mount} is stale after unseal",
                )
            run_tool("tree", "remove", source())
            check_tree("independent clone", expected, clone())
            if index % 2:
                run_tool("tree", "remove", clone())
            else:
                shutil.rmtree(clone())
            if options.fill < 0.5:
                run_tool(
                    "trash",
                    "restore",
                    "--all",
                    "--config",
                    f"{context.cluster.directory}/admin.toml",
                    clone(),
                )
                check_tree("trash restore", expected, clone())
                run_tool("tree", "remove", clone())


def run_sealed_reader(key):
    """Open a sealed file, then unseal and delete it on another mount, and keep reading."""
    for generation in count_rounds():
        mount, name, since = choose_mount(), f"sealed{key}.{generation}", get_time()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            with record_operation("sealed_open") as outcome:
                os.mkdir(path := get_path((mount + 1) % MOUNT_COUNT, generation, name))
                write_file(f"{path}/file", data := make_content(key, generation, 200000))
                run_tool("tree", "seal", path)
                for _ in range(3):
                    os.close(os.open(get_path(mount, generation, f"{name}/file"), os.O_RDONLY))
                descriptor = stack.enter_context(
                    open_descriptor(
                        get_path(mount, generation, f"{name}/file"), os.O_RDONLY | os.O_DIRECT
                    )
                )
                time.sleep(random.choice([0, 0, 3]))
                run_tool("tree", "unseal", path)
                shutil.rmtree(path)
            time.sleep(random.choice([2, 8, 35]) * (outcome["result"] == "ok"))
            with record_operation("sealed_use", [mount], since):
                check_condition(
                    outcome["result"] != "ok" or read_by_method(descriptor, "read") == data,
                    "unlinked open file: wrong bytes",
                )


def run_trash_restorer(key):
    """Restore files, also clones, some faults after their deletion."""
    deleted, restored = [], []
    for generation in count_rounds():
        with record_operation("trash_delete", pause=1):
            write_file(
                path := get_path(choose_mount(), generation, f"trash{key}.{generation}"),
                make_content(key, generation, random.choice([100, 9000, 300000, 2 * MIB])),
            )
            if generation % 3 == 0:
                with (
                    open_descriptor(path, os.O_RDONLY) as source,
                    open_descriptor(f"{path}.copy", os.O_WRONLY | os.O_CREAT) as target,
                ):
                    os.copy_file_range(source, target, 4 * MIB)
                deleted.append((get_time() + random.choice([3, 20]), generation, ".copy"))
                os.unlink(f"{path}.copy")
            os.unlink(path)
            deleted.append((get_time() + random.choice([3, 20, 50]), generation, ""))
        for entry in [entry for entry in deleted if entry[0] < get_time()]:
            deleted.remove(entry)
            with record_operation("trash_restore") as outcome:
                exit_status, output = context.cluster.run_admin(
                    "trash restore --all",
                    get_path(choose_mount(), entry[1], f"trash{key}.{entry[1]}{entry[2]}"),
                )
                outcome["detail"] = output[-200:] * bool(exit_status)
                restored += [entry] * (not exit_status)
        for _, number, suffix in random.sample(restored, min(4, len(restored))):
            with (
                record_operation("trash_read"),
                open_descriptor(
                    get_path(choose_mount(), number, f"trash{key}.{number}{suffix}"),
                    os.O_RDONLY | os.O_DIRECT,
                ) as descriptor,
            ):
                check_condition(
                    parse_content(read_by_method(descriptor, "read"))
                    == (key, number + is_sabotaged()),
                    "trash restore: wrong bytes",
                )

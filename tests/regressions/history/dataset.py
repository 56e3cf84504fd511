"""Creates the files that the workers need, and checks them after the load."""

import collections
import concurrent.futures
import contextlib
import os
import sqlite3

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, read_file, write_file
from history.content import POOL
from history.file_access import raise_error
from history.recording import check_condition, record_operation
from history.state import (
    ALL_MOUNTS,
    DATABASE_INDEX,
    MOUNT_COUNT,
    acknowledged,
    context,
    get_path,
    options,
)
from history.workers.checkpoints import check_checkpoint
from history.workers.namespace import check_link_counts
from history.workers.quotas import QUOTA_STEP_BYTES, RACE_BYTE_LIMIT, RACE_INODE_LIMIT, RACE_USER
from history.workers.registers import REGISTER_KINDS
from history.workers.space import check_fill_file, write_fill_file


def prepare_files(cluster):
    directories_by_shard = {}
    for index in range(40):
        os.mkdir(path := f"{cluster.mounts[0]}/d{index}")
        directories_by_shard.setdefault(os.stat(path).st_ino >> 52, f"d{index}")
    context.shard_directories = list(directories_by_shard.values())
    for shard, name in [
        (shard, name)
        for shard in range(len(context.shard_directories))
        for name in ("fill", "race")
    ] + [(0, "race/t0"), (1, "listing"), (0, "quota")]:
        os.mkdir(get_path(0, shard, name))
    for key, (index, kind) in [
        (key, entry) for key in range(2) for entry in enumerate(REGISTER_KINDS)
    ]:
        os.makedirs(root := get_path(0, index + key, f"registers{key}"), exist_ok=True)
        if kind in (
            "sequence",
            "listing",
            "directory",
            "directory_owner",
            "scan",
        ):
            os.mkdir(f"{root}/{kind}")
        else:
            write_file(f"{root}/{kind}", b"")
    for index in range(4):
        os.mkdir(get_path(0, index, "part"))
        os.rename(get_path(0, index, "part"), get_path(0, 0, f"quota/{index}"))
    for name in [f"quota_race{key}{suffix}" for key in range(2) for suffix in ("", "_inodes")]:
        os.mkdir(get_path(0, 0, name))
        for index in range(4):
            os.mkdir(get_path(0, index, "part"))
            os.rename(get_path(0, index, "part"), path := get_path(0, 0, f"{name}/{index}"))
            os.chmod(path, 0o777)
            write_file(get_path(0, index, "quota_source"), POOL[:QUOTA_STEP_BYTES])
    cluster.check_admin(
        f"quota set --path {get_path(0, 0, 'quota_race0')} --bytes {RACE_BYTE_LIMIT}"
    )
    cluster.check_admin(
        f"quota set --path {get_path(0, 0, 'quota_race0_inodes')} --inodes {RACE_INODE_LIMIT}"
    )
    cluster.check_admin(
        f"quota set --user {RACE_USER} --bytes {RACE_BYTE_LIMIT} --inodes {RACE_INODE_LIMIT}"
    )
    os.mkdir(get_path(0, 0, "usage"))
    cluster.check_admin(f"quota set --path {get_path(0, 0, 'usage')} --bytes 64MiB")
    for index in range(12):
        os.makedirs(get_path(0, index, f"tokens/d{index}"))
        write_file(get_path(0, index, f"tokens/f{index}"), b"f%d" % index)
    cluster.check_admin(f"quota set --path {get_path(0, 0, 'quota')} --bytes 6MiB --inodes 16")
    for shard, name, size in (
        [(kind, f"counter{kind}", 8) for kind in range(3)]
        + [(kind + 1, f"copy{kind}", 8) for kind in range(3)]
        + [(2, "slots", 4096)]
    ):
        write_file(get_path(0, shard, name), bytes(size))
    with contextlib.closing(sqlite3.connect(get_path(0, 3, "bank.db"))) as connection, connection:
        connection.execute(
            "create table accounts (id integer primary key, balance, changes, padding)"
        )
        connection.executemany(
            "insert into accounts values (?, 0, 0, '')", [(index,) for index in range(40)]
        )
    context.fill_count = max(
        48, int(cluster.get_status()["capacity_bytes"] * options.fill / MIB) - 15
    )
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda index: os.mknod(get_path(0, 1, f"listing/s{index}")), range(1200)))
        log(
            "fill",
            collections.Counter(
                executor.map(
                    lambda index: get_outcome(write_fill_file, index), range(context.fill_count)
                )
            ),
            context.shard_directories,
        )


def check_final_state(cluster):
    """Read everything back through new mounts."""
    cluster.stop_processes([f"mount-{mount}" for mount in ALL_MOUNTS])
    for mount in ALL_MOUNTS:
        cluster.start_mount(mount)
    for index in range(context.fill_count):
        with record_operation("final_read", pause=0):
            check_fill_file(index, (index + 1) % MOUNT_COUNT)
    for key in range(6):
        check_checkpoint(key, 0)
    with record_operation("final_links"):
        check_link_counts()
    with record_operation("final_walk"):
        for parent, _, names in os.walk(cluster.mounts[1], onerror=raise_error):
            for path in [
                os.path.join(parent, name)
                for name in names
                if not parent.endswith(("fill", "listing"))
            ]:
                check_condition(
                    os.path.islink(path) or len(read_file(path)) == os.stat(path).st_size,
                    f"file size: short read of {path}",
                )
        tokens = sorted(
            name
            for shard in range(4)
            for _, directories, names in os.walk(get_path(2, shard, "tokens"))
            for name in directories + names
        )
        check_condition(
            tokens == sorted(f"{kind}{index}" for kind in "df" for index in range(12)),
            f"cross-shard operation: the tokens are {tokens}",
        )
        with contextlib.closing(sqlite3.connect(get_path(0, 3, "bank.db"))) as connection:
            row = connection.execute(
                "select sum(balance), sum(changes), (select * from pragma_integrity_check) from "
                "accounts"
            ).fetchone()
        check_condition(
            row[0] == 0 and row[1] >= acknowledged[DATABASE_INDEX] and row[2] == "ok",
            f"SQLite transaction: {row}, acknowledged {acknowledged[DATABASE_INDEX]}",
        )

# Bug: K631
# Bug: K636
"""Seeded changes of a tree race with chains of incremental exports. Each archive must import, and
one more export of the idle tree must make the restores of `import` and GNU tar equal to it, in
bytes, links, holes and attributes.

Usage: [FIRST_SEED [SEED_COUNT]]. --control makes the changes between the exports.
"""

import contextlib
import itertools
import os
import random
import shutil
import signal
import stat
import subprocess
import sys
import threading
import time

from harness.cluster import log
from harness.commands import BINARY, run_command
from harness.files import KIB, MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_differences, list_paths

FIRST_SEED, SEED_COUNT = [*map(int, filter(str.isdigit, sys.argv[1:])), 0, 0][:2]
EXPORT_COUNT, INITIAL_CHANGE_COUNT, CHANGES_PER_PAUSE, PAUSE_COUNT = 4, 150, 2, 20
MAX_PAUSE_SECONDS = 0.2
TAR_FLAGS = "--incremental --delay-directory-restore --acls --xattrs --numeric-owner -xpf"


def remove_entry(path):
    if os.path.lexists(path):
        (shutil.rmtree if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)


def change_tree(root, generator):
    def choose_path():
        path, depth = root, 0
        while depth < 2 or (depth < 6 and generator.random() < 0.95):
            path, depth = f"{path}/{generator.choice('abc')}", depth + 1
            if not os.path.isdir(path):
                break
        return path

    path, source, data = choose_path(), choose_path(), generator.randbytes(4 * KIB)
    kind = generator.choice(
        ["file", "file", "tree", "tree", "write", "link", "move", "copy", "other"]
    )
    if kind == "write":
        if os.path.isfile(path):
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), data, generator.choice([0, 8 * KIB, 2 * MIB]))
            os.setxattr(path, "user.label", data[:4])
        return
    is_nested = f"{source}/".startswith(f"{path}/") or path.startswith(f"{source}/")
    if not os.path.isdir(os.path.dirname(path)) or is_nested:
        return
    remove_entry(path)
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        match kind:
            case "file":
                write_file(path, data)
            case "tree":
                for name in "abc":
                    os.makedirs(f"{path}/{name}", generator.choice([0o755, 0o700]))
                    write_file(f"{path}/{name}/{name}", data)
            case "link":
                os.link(source, path, follow_symlinks=False)
            case "move":
                os.rename(source, path)
            case "copy":
                run_command("cp", generator.choice(["-a", "-al"]), source, path)
            case _ if generator.random() < 0.5:
                os.symlink("absent", path)
            case _:
                os.mkfifo(path)


def list_data_offsets(root):
    offsets = {}
    for name in filter(lambda name: os.path.isfile(f"{root}/{name}"), list_paths(root)):
        with open(f"{root}/{name}", "rb") as file:
            hole = os.lseek(file.fileno(), 0, os.SEEK_HOLE)
            offsets[name] = hole, os.fstat(file.fileno()).st_blocks
    return offsets


def check_chain(cluster, seed):
    generator, name, violations = random.Random(seed), f"tree-{seed}", []
    root, scratch = f"{cluster.mounts[0]}/{name}", f"{cluster.scratch_directory}/{name}"
    config, archive = f"--config {cluster.directory}/mount.toml", f"{scratch}/archive"
    os.makedirs(f"{scratch}/restored")
    for names in itertools.product("abc", repeat=3):
        os.makedirs(os.path.join(root, *names))
    for _ in range(INITIAL_CHANGE_COUNT):
        change_tree(root, generator)
    for index in range(EXPORT_COUNT + 1):
        since = f"--since {scratch}/manifest" if index else ""
        command = f"exec {BINARY} export {config} /{name} {since} --manifest {scratch}/manifest"
        with subprocess.Popen(f"{command} > {archive}", shell=True) as process:
            if IS_CONTROL and index < EXPORT_COUNT:
                process.wait()
            for _ in range(PAUSE_COUNT if index < EXPORT_COUNT else 0):
                time.sleep(generator.uniform(0, 0.004))
                process.send_signal(signal.SIGSTOP)
                # A change may wait for a lease of the stopped export.
                timer = threading.Timer(MAX_PAUSE_SECONDS, process.send_signal, [signal.SIGCONT])
                timer.start()
                for _ in range(CHANGES_PER_PAUSE):
                    change_tree(root, generator)
                timer.cancel()
                process.send_signal(signal.SIGCONT)
        assert process.returncode == 0
        for command in (
            f"tar {TAR_FLAGS} {archive} -C {scratch}/restored",
            f"{BINARY} import {config} --incremental {archive} /{name}-restored",
        ):
            exit_status, output = run_command(command)
            if exit_status:
                violations.append(f"archive {index}: `{command}` failed: {output[-300:]}")
    log(f"seed {seed}: {len(list_paths(root))} entries")
    for copy in f"{scratch}/restored", f"{root}-restored":
        violations += list_differences(copy, root)
        if not violations and list_data_offsets(copy) != list_data_offsets(root):
            violations.append(f"{copy} has other holes")
    return [f"seed {seed}: {text}" for text in violations]


def check_chains(cluster):
    seeds = range(FIRST_SEED, FIRST_SEED + (SEED_COUNT or 3))
    return [text for seed in seeds for text in check_chain(cluster, seed)]


run_scenario(check_chains, nodes=5, mounts=1, drive_model="none")

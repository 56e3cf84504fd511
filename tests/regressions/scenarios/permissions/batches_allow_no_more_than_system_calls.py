# Bug: K621
"""No batch succeeds where the ordinary calls of the same process fail on a local filesystem.

Each seeded case draws a request, a confinement, the modes of a small tree, and an event between
obtaining a token and using it. Each request must also succeed in some case.
"""

import ctypes
import errno
import itertools
import os
import struct
import subprocess
from random import Random

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import write_file
from harness.libc import LIBC
from harness.mount_requests import (
    BATCH_XATTR,
    LIST_XATTR,
    call_as_user,
    encode_value,
    get_inode_id,
    read_token,
)
from harness.scenario import run_scenario

UID, RANDOM_CASE_COUNT = 1001, 2
REQUESTS = "list", "remove", "mkdir", "link", "copy entry", "copy file"
CONFINEMENTS = "none", "chroot", "read-only", "user namespace", "overlay", "covered", "Landlock"
EVENTS = "none", "chmod", "move", "close", "O_EXCL"
CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
PR_SET_DUMPABLE, PR_SET_NO_NEW_PRIVS = 4, 38
LANDLOCK_CREATE_RULESET, LANDLOCK_RESTRICT_SELF = 444, 446
# READ_FILE, REMOVE_FILE, MAKE_DIR and MAKE_REG.
LANDLOCK_ACCESSES = 1 << 2 | 1 << 5 | 1 << 7 | 1 << 8


def enter_sandbox():
    """Without Landlock in the kernel, the process stays unrestricted."""
    attributes = ctypes.create_string_buffer(struct.pack("Q", LANDLOCK_ACCESSES), 8)
    ruleset = LIBC.syscall(LANDLOCK_CREATE_RULESET, attributes, ctypes.c_long(8), ctypes.c_long(0))
    assert LIBC.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_long, (1, 0, 0, 0))) == 0
    assert ruleset < 0 or LIBC.syscall(LANDLOCK_RESTRICT_SELF, ruleset, 0) == 0


def mount_view(root, confinement, scratch):
    """Return the path at which the process sees `root`, in a mount namespace of its own."""
    if confinement not in ("read-only", "overlay", "covered"):
        return root
    assert LIBC.unshare(CLONE_NEWNS) == 0
    check_command("mount --make-rprivate /")
    view = f"{scratch}/view"
    if confinement == "overlay":
        check_command(f"mount -t overlay overlay -o lowerdir={root}:{scratch}/empty {view}")
        return view
    check_command(f"mount --bind -o {'ro' if confinement == 'read-only' else 'rw'} {root} {view}")
    for name in ["source/file", "target/entry"] * (confinement == "covered"):
        check_command(f"mount --bind {scratch}/cover {view}/{name}")
    return view


def run_case(root, scratch, is_batch, request, confinement, event, modes):
    """It runs as root in a new process, and returns whether the request has succeeded."""
    for name in "source", "target", "private":
        os.makedirs(f"{root}/{name}")
    os.chmod(f"{root}/private", 0o700)
    for name in "source/file", "target/entry":
        write_file(f"{root}/{name}", b"secret")
    source_id, target_id = get_inode_id(f"{root}/source/file"), get_inode_id(f"{root}/target")
    view, process = mount_view(root, confinement, scratch), os.open("/proc/self", os.O_PATH)
    flags = os.O_TMPFILE | os.O_WRONLY | os.O_EXCL * (event == "O_EXCL")
    unnamed = os.open(f"{view if confinement == 'covered' else root}/target", flags, 0o600)
    os.fchown(unnamed, UID, UID)
    unnamed_id = get_inode_id(unnamed)
    source = os.open(f"{view}/source{'/file' * (request == 'copy file')}", os.O_RDONLY)
    target = os.open(f"{view}/target", os.O_RDONLY)
    os.seteuid(UID)
    token = read_token(source) if get_outcome(read_token, source) == "ok" else source
    os.seteuid(0)
    for name, mode in zip(("source", "source/file", "target"), modes, strict=True):
        os.chmod(f"{root}/{name}", mode)
    if event == "chmod":
        os.chmod(f"{root}/source", 0o700)
    elif event == "move" and confinement != "covered":
        os.rename(f"{root}/source/file", f"{root}/private/file")
    elif event == "close":
        # Another process keeps the unnamed file open.
        holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[unnamed])
        for descriptor in unnamed, source:
            os.dup2(holder.stdin.fileno(), descriptor)
    if confinement == "chroot":
        os.chroot(f"{view}/target")
    os.setgid(UID)
    os.setuid(UID)
    assert LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(1)) == 0
    if confinement == "user namespace":
        assert LIBC.unshare(CLONE_NEWUSER) == 0
    elif confinement == "Landlock":
        enter_sandbox()

    def copy_file():
        name, directory = ("file", source) if request == "copy entry" else (f"fd/{source}", process)
        descriptor = os.open(name, os.O_RDONLY | os.O_NONBLOCK, dir_fd=directory)
        if os.read(descriptor, 6) != b"secret":
            raise OSError(errno.ENOENT, "it is another file")
        os.open("file", os.O_CREAT | os.O_WRONLY, dir_fd=target)

    def list_directory():
        os.listdir(os.open(".", os.O_RDONLY, dir_fd=target))
        if os.stat("entry", dir_fd=target).st_size != 6:
            raise OSError(errno.ENOENT, "it is another file")

    copy = [b"file", {"Copy": [source_id, token, True]}], copy_file
    change, ordinary_call = {
        "list": (None, list_directory),
        "remove": ([b"entry", {"Remove": [False]}], lambda: os.unlink("entry", dir_fd=target)),
        "mkdir": ([b"new", {"CreateDirectory": None}], lambda: os.mkdir("new", dir_fd=target)),
        "link": (
            [b"new", {"Link": unnamed_id}],
            lambda: os.link(f"fd/{unnamed}", "new", src_dir_fd=process, dst_dir_fd=target),
        ),
        "copy entry": copy,
        "copy file": copy,
    }[request]
    if not is_batch:
        return get_outcome(ordinary_call) == "ok"
    if not change:
        return get_outcome(os.getxattr, target, LIST_XATTR) == "ok"
    return (
        get_outcome(os.setxattr, target, BATCH_XATTR, encode_value([target_id, [change]])) == "ok"
    )


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    scratch, random = cluster.scratch_directory, Random(621)
    for name in "view", "empty":
        os.mkdir(f"{scratch}/{name}")
    write_file(f"{scratch}/cover", b"")
    cases = [
        (request, "none", event, (0o755, 0o644, 0o777))
        for request, event in itertools.product(REQUESTS, EVENTS)
    ]
    for request, confinement in itertools.product(REQUESTS, CONFINEMENTS):
        cases.append((request, confinement, "none", (0o755, 0o644, 0o777)))
        for _ in range(RANDOM_CASE_COUNT):
            modes = [0o770 | random.choice([7, 7, random.randrange(7)]) for _ in range(3)]
            cases.append((request, confinement, random.choice(EVENTS), modes))
    violations, served_requests = [], set()
    for index, case in enumerate(cases):
        actual, expected = (
            call_as_user(0, run_case, f"{parent}/{index}", scratch, is_batch, *case)
            for parent, is_batch in ((cluster.mounts[0], True), (scratch, False))
        )
        if actual and not expected:
            violations.append(f"only the batch succeeds in the case {case}")
        elif actual:
            served_requests.add(case[0])
    assert violations or served_requests == set(REQUESTS), served_requests
    return violations


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

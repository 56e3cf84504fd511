"""Users with several groups make random calls on two mounts and on tmpfs. Each outcome, and each
mode, owner and ACL afterwards, must be the same. Two nodes die halfway. An argument selects the
seed.
"""

import collections
import multiprocessing
import os
import random
import struct
import sys

from harness.calls import get_outcome
from harness.scenario import run_scenario
from harness.users import start_as_user

CALL_COUNT = 1500
GROUPS_BY_UID = {0: [], 1001: [2001], 1002: [2001, 2002], 1003: [2002], 1004: []}
UIDS, GIDS = list(GROUPS_BY_UID), [1001, 1004, 2001, 2002]
ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
NAMES = ["a", "b", "a/a", "a/b", "b/a", "a/a/a"]


def generate_acl(generator):
    users, groups = (sorted(generator.sample(ids, generator.randrange(3))) for ids in (UIDS, GIDS))
    has_mask = users or groups or generator.random() < 0.5
    entries = [(1, -1), *((2, uid) for uid in users), (4, -1), *((8, gid) for gid in groups)]
    entries += [(16, -1)] * bool(has_mask) + [(32, -1)]
    bits = [*range(8), 7, 7, 7, 7, 5, 5]
    records = (struct.pack("<HHi", tag, generator.choice(bits), id) for tag, id in entries)
    return struct.pack("<I", 2) + b"".join(records)


def open_file(path, flags, mode=0):
    os.close(os.open(path, flags | os.O_NONBLOCK, mode))


def create_anonymous_file(path, mode):
    descriptor = os.open(os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY, mode)
    try:
        os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=0, follow_symlinks=True)
    finally:
        os.close(descriptor)


def generate_call(generator):
    mode = generator.choice([0o777, 0o777, 0o666, 0o2775, 0o1777, generator.randrange(0o4000)])
    kind, flags = generator.choice([ACCESS, DEFAULT]), generator.randrange(3)
    return generator.choice(
        [
            (os.mkdir, mode),
            (os.mkdir, mode),
            (open_file, os.O_CREAT | flags, mode),
            (open_file, flags),
            (open_file, flags),
            (create_anonymous_file, mode),
            (os.chmod, mode),
            (os.chown, generator.choice([-1, *UIDS]), generator.choice(GIDS)),
            (os.setxattr, kind, generate_acl(generator)),
            (os.setxattr, kind, generate_acl(generator)),
            (os.setxattr, ACCESS, generate_acl(generator)),
            (os.removexattr, kind),
            (os.setxattr, "user.key", b"value"),
            (os.listdir,),
            (os.utime,),
            (os.unlink,),
            (os.rmdir,),
        ]
    )


def start_user(uid):
    connection, child_connection = multiprocessing.Pipe()

    def serve_calls():
        while True:
            umask, *call = child_connection.recv()
            os.umask(umask)
            child_connection.send(get_outcome(*call))

    start_as_user(uid, serve_calls, GROUPS_BY_UID[uid])
    return connection


def describe_entry(path):
    if not os.path.exists(path):
        return None
    status, names = os.stat(path), os.listxattr(path)
    xattrs = {name: os.getxattr(path, name).hex() for name in names}
    return oct(status.st_mode), status.st_uid, status.st_gid, xattrs


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    generator = random.Random(int(sys.argv[1]) if sys.argv[1:] else 0)
    local_root, roots = cluster.scratch_directory, cluster.mounts
    for root in local_root, roots[0]:
        os.chmod(root, 0o777)
    users, outcomes = {uid: start_user(uid) for uid in UIDS}, collections.Counter()
    for index in range(CALL_COUNT):
        if index == CALL_COUNT // 2:
            cluster.kill_nodes([0, 1])
        (function, *arguments), name = generate_call(generator), generator.choice(NAMES)
        uid, umask = generator.choice([0, *UIDS]), generator.choice([0, 0o022, 0o077])
        results = []
        for root, observer in (generator.choices(roots, k=2), [local_root] * 2):
            users[uid].send((umask, function, f"{root}/{name}", *arguments))
            results.append((users[uid].recv(), describe_entry(f"{observer}/{name}")))
        if results[0] != results[1]:
            call = f"call {index} of user {uid}, {function.__name__}{name, *arguments}"
            return f"{call}: {results[0]}, expected {results[1]}"
        outcome, entry = results[0]
        outcomes[outcome] += bool(entry and ACCESS in entry[3])
    print("calls on entries with an ACL:", outcomes)
    assert min(outcomes["ok"], outcomes["EACCES"]) >= 20


run_scenario(check_cluster, nodes=7)

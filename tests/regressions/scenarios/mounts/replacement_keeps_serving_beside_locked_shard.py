# Bug: K713
"""A killed worker's successor serves the healthy shards while that of a lock has no quorum.

The first mount has lost the lock to the second. Each worker is killed twice. The changes of both
holders wait until the shard returns, and then only that of the second succeeds. The control keeps
all nodes running.
"""

import fcntl
import os
import signal
import subprocess
import sys

from harness.calls import Call, get_outcome, start_thread
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, select_shard_quorum

SHARD_COUNT, TIMEOUT_SECONDS = 4, 60
HOLDER_PROGRAM = """
import errno, fcntl, os, sys
fcntl.flock(lock := os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
print("locked", flush=True)
while command := input():
    try:
        os.mkdir(sys.argv[2]) if command == "mkdir" else os.write(lock, sys.argv[3].encode())
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


def start_holder(*arguments: str) -> subprocess.Popen:
    command = [sys.executable, "-c", HOLDER_PROGRAM, *arguments]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert holder.stdout.readline() == b"locked\n"
    return holder


def run_command(holder: subprocess.Popen, command: bytes) -> str:
    holder.stdin.write(command + b"\n")
    return holder.stdout.readline().decode().strip()


def check_cluster(cluster) -> str | None:
    names = create_shard_directories(cluster.mounts[0], SHARD_COUNT)
    nodes, shard = select_shard_quorum(cluster)
    locks = [f"{mount}/{names[shard]}/lock" for mount in cluster.mounts]
    directories = [f"{mount}/{names[0]}" for mount in cluster.mounts]
    write_file(locks[0], b"")
    holders = [start_holder(locks[0], f"{directories[0]}/old", "old")]
    cluster.send_signal("mount-0", signal.SIGSTOP)
    holders.append(start_holder(locks[1], f"{directories[1]}/new", "new"))
    cluster.kill_nodes([] if IS_CONTROL else nodes)
    os.kill(cluster.get_main_pid("mount-0"), signal.SIGCONT)
    for round_index in range(2):
        for index in range(2):
            cluster.kill_worker(index)
        for index, directory in enumerate(directories):
            call = Call(os.symlink, "x", f"{directory}/link-{round_index}-{index}")
            if (outcome := call.wait_for_outcome(TIMEOUT_SECONDS)) != "ok":
                return f"a symlink on shard 0 is {outcome}, although only shard {shard} is down"

    changes = [start_thread(run_command, holder, b"mkdir") for holder in holders]
    if not IS_CONTROL and any(Call(call.result).wait_for_outcome(1) == "ok" for call in changes):
        return "a holder's mkdir has ended while its lock is in doubt"
    cluster.start_nodes([] if IS_CONTROL else nodes)
    outcomes = [change.result(TIMEOUT_SECONDS) for change in changes]
    outcomes += [run_command(holder, b"write") for holder in holders]
    if outcomes != (expected := ["EIO", "ok"] * 2):
        return f"the holders' mkdir and write gave {outcomes}, expected {expected}"
    holders[0].communicate(b"\n")
    descriptor = os.open(locks[1], os.O_RDONLY)
    if get_outcome(fcntl.flock, descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB) != "EAGAIN":
        return "the inherited lock excludes no other process"
    holders[1].communicate(b"\n")
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    actual = read_file(locks[1])
    return None if actual == b"new" else f"the locked file has {actual}, expected b'new'"


run_scenario(check_cluster, shards=SHARD_COUNT)

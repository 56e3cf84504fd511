"""After a worker's death, clean files and locks continue, and each loss is reported."""

import fcntl
import mmap
import os
import signal
import socket
import time

from harness.calls import Call, get_outcome, wait_until
from harness.files import read_file, read_text, write_file
from harness.scenario import run_scenario


def pause_nodes(cluster, number=signal.SIGSTOP):
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", number)


def wait_for_request(call):
    """Return once `call` has had time to reach the worker, which cannot answer."""
    assert call.wait_for_outcome(0.5) == "pending"
    return call


def check_clean_files(cluster):
    mount, other_mount = cluster.mounts
    os.makedirs(f"{mount}/first/directory")
    os.chdir(f"{mount}/first/directory")
    for name in ("unlinked", "changed", "synced"):
        write_file(name, b"old")
    unlinked, changed = (os.open(name, os.O_RDONLY) for name in ("unlinked", "changed"))
    os.unlink("unlinked")
    mapping = mmap.mmap(changed, 0, prot=mmap.PROT_READ)
    assert mapping[:] == b"old"
    synced = os.open("synced", os.O_WRONLY | os.O_APPEND)
    os.write(synced, b" first")
    os.fsync(synced)
    locked = os.open("lock", os.O_CREAT | os.O_RDWR)
    fcntl.lockf(locked, fcntl.LOCK_EX, 10)
    assert read_text(f"{cluster.directory}/pids/mount-0-worker.pid") == (
        f"{cluster.get_pid('mount-0')}\n"
    )
    for _ in range(3):
        cluster.kill_worker()
    write_file(f"{other_mount}/first/directory/changed", b"newer")
    os.rename(f"{other_mount}/first/directory", f"{other_mount}/moved")
    assert read_file("changed") == b"newer" and mapping[:] == b"new"
    assert os.stat(f"{mount}/moved").st_ino == os.stat(".").st_ino
    assert os.pread(unlinked, 10, 0) == b"old"
    os.write(synced, b" second")
    os.close(synced)
    assert read_file(f"{other_mount}/moved/synced") == b"old first second"
    other = os.open(f"{other_mount}/moved/lock", os.O_RDWR)
    assert get_outcome(fcntl.lockf, other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 9) == "EAGAIN"
    assert get_outcome(fcntl.lockf, other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 10) == "ok"
    os.close(locked)
    assert get_outcome(fcntl.lockf, other, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok"
    os.chdir("/")


def check_lost_writes(cluster):
    mount = cluster.mounts[0]
    os.mkdir(f"{mount}/step")
    write_file(f"{cluster.mounts[1]}/readable", b"data")
    writer = os.open(f"{mount}/step/rank.tmp", os.O_CREAT | os.O_WRONLY)
    os.write(writer, b"first")
    os.fsync(writer)
    pause_nodes(cluster)
    os.write(writer, b"lost")
    read = wait_for_request(Call(read_file, f"{mount}/readable"))
    change = wait_for_request(Call(os.ftruncate, writer, 7))
    cluster.kill_worker()
    pause_nodes(cluster, signal.SIGCONT)
    assert [call.wait_for_outcome(90) for call in (read, change)] == ["ok", "EIO"]
    # The errors outlast further workers.
    for replace_worker in (cluster.upgrade_mount, cluster.kill_worker):
        replace_worker()
        assert get_outcome(os.fsync, writer) == "EIO"
    assert get_outcome(os.close, writer) == "EIO"
    cluster.kill_worker()
    assert get_outcome(os.rename, f"{mount}/step/rank.tmp", f"{mount}/step/rank") == "EIO"
    assert get_outcome(os.rename, f"{mount}/step", f"{mount}/final") == "EIO"
    write_file(f"{mount}/step/rank.tmp", b"complete")
    os.rename(f"{mount}/step", f"{mount}/final")


def check_interrupted_release(cluster):
    """The kernel has its reply while the worker still waits for the release of the lock."""
    descriptor = os.open(path := f"{cluster.mounts[0]}/released", os.O_CREAT | os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    os.open(path, os.O_PATH)  # The kernel would otherwise forget the node.
    inode_number = str(os.fstat(descriptor).st_ino)
    assert inode_number in cluster.check_admin("list-holders", path).split()
    # A `close` would wait for the nodes. The end of a socket drops the last reference without one.
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"."], [descriptor])
    os.close(descriptor)
    assert inode_number in cluster.check_admin("list-holders", path).split()
    pause_nodes(cluster)
    receiver.close()
    time.sleep(0.3)  # Without a reply, the kernel would resend the request.
    cluster.kill_worker()
    pause_nodes(cluster, signal.SIGCONT)
    os.statvfs(cluster.mounts[0])
    assert wait_until(
        lambda: inode_number not in cluster.check_admin("list-holders", path).split(), 30
    )


def check_series_of_crashes(cluster):
    """A request that may be their cause fails, as each does on a kernel that cannot resend it."""
    mount = cluster.mounts[1]
    for _ in range(2):
        cluster.kill_worker(1, signal.SIGABRT)
        os.statvfs(mount)
    pause_nodes(cluster)
    call = wait_for_request(Call(os.stat, f"{mount}/absent"))
    cluster.kill_worker(1, signal.SIGABRT)
    assert call.wait_for_outcome(60) == "ECONNABORTED"
    pause_nodes(cluster, signal.SIGCONT)
    assert read_file(f"{mount}/readable") == b"data"


def check_killed_supervisor(cluster):
    pid = cluster.get_pid("mount-0")
    os.kill(pid, signal.SIGSTOP)
    os.kill(cluster.get_main_pid("mount-0"), signal.SIGKILL)
    assert wait_until(lambda: get_outcome(os.statvfs, cluster.mounts[0]) == "ENOTCONN", 60)


def check_kills(cluster):
    check_clean_files(cluster)
    check_lost_writes(cluster)
    check_interrupted_release(cluster)
    check_series_of_crashes(cluster)
    check_killed_supervisor(cluster)


run_scenario(check_kills, nodes=6)

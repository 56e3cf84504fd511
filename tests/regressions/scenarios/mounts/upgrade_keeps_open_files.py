"""Descriptors, mappings, locks, listings and bind mounts continue through an upgrade."""

import fcntl
import mmap
import os
import shutil
import threading

from harness.calls import Call, start_thread
from harness.commands import check_command, run_command
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import run_scenario

ENTRY_COUNT, RECORD_BYTES = 200, 3 * MIB


def check_open_files(cluster):
    mount, other_mount = cluster.mounts
    os.makedirs(f"{mount}/job/entries")
    os.mkdir(bound_path := f"{cluster.scratch_directory}/bound")
    check_command("mount", "--bind", f"{mount}/job", bound_path)
    for index in range(ENTRY_COUNT):
        os.mknod(f"{bound_path}/entries/{index:0250}")
    listing = os.scandir(f"{bound_path}/entries")
    names = [next(listing).name]
    write_file(f"{bound_path}/unlinked", b"old")
    unlinked = os.open(f"{bound_path}/unlinked", os.O_RDONLY)
    os.unlink(f"{bound_path}/unlinked")
    write_file(f"{bound_path}/mapped", bytes(8192))
    mapped = os.open(f"{bound_path}/mapped", os.O_RDWR)
    mapping = mmap.mmap(mapped, 0)
    locked = os.open(f"{bound_path}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(locked, fcntl.LOCK_EX)
    waiters = [os.open(f"{path}/job/lock", os.O_RDWR) for path in cluster.mounts]
    waits = [Call(fcntl.flock, waiter, fcntl.LOCK_SH) for waiter in waiters]
    writer = os.open(f"{bound_path}/checkpoint.tmp", os.O_CREAT | os.O_WRONLY)
    for index in range(3):
        pid = cluster.get_pid("mount-0")
        os.write(writer, b"part")
        mapping[index] = 1
        cluster.upgrade_mount()
        assert cluster.get_pid("mount-0") != pid
    mapping[3] = 1
    mapping.flush()
    os.close(writer)
    os.rename(f"{bound_path}/checkpoint.tmp", f"{bound_path}/checkpoint")
    names += [entry.name for entry in listing]
    assert sorted(names) == [f"{index:0250}" for index in range(ENTRY_COUNT)]
    assert read_file(f"{other_mount}/job/checkpoint") == b"part" * 3
    assert read_file(f"{other_mount}/job/mapped")[:5] == b"\1\1\1\1\0"
    assert os.pread(unlinked, 10, 0) == b"old"
    assert [wait.wait_for_outcome(0) for wait in waits] == ["pending"] * 2
    os.close(locked)
    assert [wait.wait_for_outcome(60) for wait in waits] == ["ok"] * 2
    assert len(cluster.check_admin("list-mounts").splitlines()) <= 1 + len(cluster.mounts)


def check_large_appends(cluster):
    """The kernel sends each of these appends as several requests."""
    descriptor = os.open(f"{cluster.mounts[0]}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    stop_event, record = threading.Event(), generate_bytes(1, RECORD_BYTES)

    def append_records():
        while not stop_event.is_set():
            os.ftruncate(descriptor, 0)
            for _ in range(3):
                assert os.write(descriptor, record) == RECORD_BYTES
            os.fsync(descriptor)
            assert read_file(f"{cluster.mounts[1]}/log") == record * 3

    future = start_thread(append_records)
    for _ in range(8):
        cluster.upgrade_mount()
    stop_event.set()
    future.result(120)


def check_refused_upgrades(cluster):
    mount, pid = cluster.mounts[0], cluster.get_pid("mount-0")
    descriptor = os.open(f"{mount}/refused", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"kept")
    binary = shutil.copy(shutil.which(cluster.binary), cluster.scratch_directory)
    exit_status, output = run_command(binary, "upgrade", "mount", mount, user=1234)
    assert exit_status == 1 and "only root" in output, output
    exit_status, output = cluster.run_binary("upgrade", "mount", cluster.scratch_directory)
    assert exit_status == 1 and "no running mount" in output, output
    config = read_file(config_path := f"{cluster.directory}/mount.toml")
    write_file(config_path, config + b"\n[unknown]\n")
    exit_status, output = cluster.run_binary("upgrade", "mount", mount)
    assert exit_status == 1 and "old worker continues" in output and "unknown" in output, output
    write_file(config_path, config)
    assert cluster.get_pid("mount-0") == pid, (pid, cluster.list_pids("mount-0"))
    os.fsync(descriptor)

    # A replacement runs the upgraded binary, also after a package has removed its file.
    check_command(binary, "upgrade", "mount", mount)
    os.unlink(binary)
    cluster.kill_worker()
    assert read_file(f"{mount}/refused") == b"kept"
    assert os.readlink(f"/proc/{cluster.get_pid('mount-0')}/exe") == f"{binary} (deleted)"


def check_upgrades(cluster):
    check_open_files(cluster)
    check_large_appends(cluster)
    check_refused_upgrades(cluster)


run_scenario(check_upgrades, nodes=6)

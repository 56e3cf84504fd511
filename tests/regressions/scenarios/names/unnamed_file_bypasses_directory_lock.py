"""`shinglefs.create_file` publishes whole files, also while a call holds the directory's lock."""

import contextlib
import ctypes
import mmap
import os
import signal
import sys
from pathlib import Path

from harness.calls import Call, get_outcome, wait_until
from harness.files import read_file, read_text, write_file
from harness.scenario import run_scenario
from harness.users import get_outcome_as_user, start_as_user

sys.path.insert(0, str(Path(__file__).parents[4] / "python"))
import shinglefs

LINK_XATTR = "system.shinglefs.link"
USER_ID = 1234


def save_file(path, data):
    with shinglefs.create_file(path) as stream:
        stream.write(data)


@contextlib.contextmanager
def hold_directory_lock(cluster, directory):
    """Block a listing of `directory` in a page fault on the paused second mount."""
    write_file(f"{cluster.mounts[0]}/buffer", bytes(mmap.PAGESIZE))
    with open(f"{cluster.mounts[1]}/buffer", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    buffer = (ctypes.c_char * len(mapping)).from_buffer(mapping)
    descriptor = os.open(directory, os.O_DIRECTORY)
    cluster.send_signal("mount-1", signal.SIGSTOP)
    pid = start_as_user(0, lambda: ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer)))
    try:
        assert wait_until(lambda: "folio_wait" in read_text(f"/proc/{pid}/wchan"), 20)
        yield
    finally:
        cluster.send_signal("mount-1", signal.SIGCONT)
        os.waitpid(pid, 0)


def check_lock_bypass(cluster, directory, other_directory):
    with hold_directory_lock(cluster, directory):
        outcome = Call(save_file, f"{directory}/file", b"first").wait_for_outcome(20)
        assert outcome == "ok", outcome
        blocked_call = Call(os.mkdir, f"{directory}/subdirectory")
        assert blocked_call.wait_for_outcome(0.5) == "pending"
    assert blocked_call.wait_for_outcome(20) == "ok"
    assert read_file(f"{other_directory}/file") == b"first"


def check_atomicity(directory, other_directory):
    save_file(f"{directory}/file", b"second")
    with contextlib.suppress(ZeroDivisionError), shinglefs.create_file(f"{directory}/file") as file:
        file.write(b"third")
        raise ZeroDivisionError
    assert get_outcome(save_file, f"{directory}/subdirectory", b"") == "EISDIR"
    assert not os.path.exists(f"{directory}/new")
    save_file(f"{directory}/new", b"")
    for view in (directory, other_directory):
        assert sorted(os.listdir(view)) == ["file", "new", "subdirectory"]
        assert read_file(f"{view}/file") == b"second"
        assert os.stat(f"{view}/new").st_nlink == 1


def check_refusals(directory):
    def link_file(name, flags=0, change_directory=lambda: None):
        descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY | flags)
        change_directory()
        os.setxattr(descriptor, LINK_XATTR, name)

    names = [b"", b"..", b"a/b", b"a\0b", b"a" * 256, b"file"]
    outcomes = [get_outcome(link_file, name) for name in names]
    assert outcomes == ["EINVAL"] * 4 + ["ENAMETOOLONG", "EEXIST"], outcomes
    assert get_outcome(link_file, b"name", os.O_EXCL) == "ENOTSUP"
    assert get_outcome(os.setxattr, f"{directory}/file", LINK_XATTR, b"name") == "ENOTSUP"
    os.chown(directory, USER_ID, -1)
    outcome = get_outcome_as_user(
        USER_ID, link_file, b"name", 0, lambda: os.chmod(directory, 0o555)
    )
    assert outcome == "EACCES", outcome
    assert not os.path.exists(f"{directory}/name")


def check_links_without_exdev(cluster, directory: str) -> None:
    """`link` would fail with EXDEV from /proc/self/fd, and from outside a new quota tree."""
    for content in b"first", b"second":
        save_file(f"{cluster.scratch_directory}/file", content)
        assert os.listdir(cluster.scratch_directory) == ["file"]
        assert read_file(f"{cluster.scratch_directory}/file") == content
    with shinglefs.create_file(f"{directory}/counted") as stream:
        stream.write(b"counted")
        cluster.check_admin("quota set --bytes 1MB --path", directory)
    assert read_file(f"{directory}/counted") == b"counted"


def check_cluster(cluster):
    directories = [f"{mount}/directory" for mount in cluster.mounts]
    os.mkdir(directories[0])
    check_lock_bypass(cluster, *directories)
    check_atomicity(*directories)
    check_links_without_exdev(cluster, directories[0])
    check_refusals(directories[0])


run_scenario(check_cluster, nodes=5, drive_model="none")

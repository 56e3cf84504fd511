# Bug: K53
"""An unprivileged write keeps a setuid bit that another mount set after the open."""

import multiprocessing
import os
import stat
import time

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user, wait_for_success

WRITER_UID = 1001


def test_setuid_bit(cluster):
    os.mkdir(f"{cluster.mounts[0]}/tools")
    os.chmod(f"{cluster.mounts[0]}/tools", 0o777)
    writer_path = f"{cluster.mounts[0]}/tools/program"
    root_path = f"{cluster.mounts[0 if IS_CONTROL else 1]}/tools/program"
    barrier = multiprocessing.Barrier(2, timeout=60)

    def write_before_and_after_chmod():
        descriptor = os.open(writer_path, os.O_WRONLY | os.O_CREAT, 0o755)
        os.write(descriptor, b"original")
        os.fsync(descriptor)
        barrier.wait()
        barrier.wait()
        os.pwrite(descriptor, b"modified", 0)
        os.close(descriptor)

    pid = start_as_user(WRITER_UID, write_before_and_after_chmod)
    barrier.wait()
    os.chown(root_path, 0, 0)
    os.chmod(root_path, 0o6755)
    time.sleep(3)
    barrier.wait()
    wait_for_success(pid)
    status, content = os.stat(root_path), read_file(root_path)
    description = f"uid={status.st_uid} mode={stat.S_IMODE(status.st_mode):o} content={content}"
    print(description)
    if content == b"modified" and status.st_mode & (stat.S_ISUID | stat.S_ISGID):
        return f"after a write by uid {WRITER_UID}, the file has {description}"


run_scenario(test_setuid_bit, nodes=6)

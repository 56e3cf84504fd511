# Bug: K4
"""No other append splits an unknown caller's `writev` on a lazily unmounted or covered mount.

The call has many requests, each of which commits. The detached mount must still exit after its
last descriptor is closed.
"""

import os

from harness.calls import start_thread, wait_until
from harness.commands import check_command
from harness.files import read_file
from harness.libc import LIBC, MNT_DETACH
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC
RECORD_BYTES = 24 << 20


def is_record_whole(descriptor: int, other_path: str) -> bool:
    other_descriptor = os.open(other_path, FLAGS)
    future = start_thread(os.writev, descriptor, [b"r" * (RECORD_BYTES // 3)] * 3)
    while not future.done():
        os.write(other_descriptor, b"x")
    assert future.result() == RECORD_BYTES
    os.close(descriptor)
    return read_file(other_path).strip(b"x") == b"r" * RECORD_BYTES


def check_cluster(cluster) -> list[str]:
    mount, violations = start_isolated_mount(cluster), []
    descriptors = {name: os.open(f"{mount}/{name}", FLAGS) for name in ("covered", "detached")}
    check_command("mount", "-t", "tmpfs", "none", mount)
    for name, descriptor in descriptors.items():
        if not is_record_whole(descriptor, f"{cluster.mounts[0]}/{name}"):
            violations.append(f"the record of the {name} mount is split")
        for _ in range(2 * (name == "covered")):
            assert LIBC.umount2(mount.encode(), MNT_DETACH) == 0
    if not wait_until(lambda: not cluster.get_main_pid("container"), 60):
        violations.append("the detached mount still runs without a descriptor")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)

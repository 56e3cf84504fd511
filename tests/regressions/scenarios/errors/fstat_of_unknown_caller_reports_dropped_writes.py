# Bug: K42
"""On a mount in its own pid namespace, a writer's fstat shows the old size after dropped writes."""

import os

from harness.calls import get_outcome, wait_until
from harness.dropped_writes import drop_writes
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

FLAGS = {"direct": os.O_WRONLY, "cached": os.O_RDWR, "append": os.O_RDWR | os.O_APPEND}


def check_cluster(cluster):
    mount, descriptors, violations = start_isolated_mount(cluster), {}, []
    os.mkdir(directory := f"{mount}/run")
    for name, flags in FLAGS.items():
        # On the same mount, its asynchronous release could commit the writes below.
        write_file(f"{cluster.mounts[0]}/run/{name}", b"old")
        descriptors[name] = os.open(f"{directory}/{name}", flags)
    with drop_writes(cluster, mount, "container"):
        for descriptor in descriptors.values():
            os.pwrite(descriptor, b"data", 3)
    for name, descriptor in descriptors.items():
        path = f"{directory}/{name}"
        assert get_outcome(os.fsync, descriptor) == "EIO"
        if get_outcome(os.fstat, descriptor) == "ok" and os.fstat(descriptor).st_size != 7:
            violations.append(f"{name}: st_size={os.fstat(descriptor).st_size}, expected 7")
        if name == "append":
            assert get_outcome(os.pread, descriptor, 4, 3) == "EIO"
            assert read_file(path) == b"old"
        os.close(os.open(path, os.O_WRONLY))
        assert get_outcome(os.close, descriptor) == "EIO"
        assert wait_until(lambda path=path: os.stat(path).st_size == 3, 30)
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)

"""Two mounts rename one name at once. One can inspect no caller and has no mount point."""

import multiprocessing
import os
import random
import time

from harness.calls import get_outcome
from harness.libc import LIBC, MNT_DETACH
from harness.pid_namespace import start_isolated_mount

ROUND_COUNT = 400


def run_claimant(root, barrier, results):
    generator = random.Random(root)
    for index in range(ROUND_COUNT):
        barrier.wait()
        time.sleep(generator.random() * 0.003)
        names = f"queued/{index}", f"claimed/{index}"
        results.put(get_outcome(os.rename, *names, src_dir_fd=root, dst_dir_fd=root))


def check_detached_mount(cluster, create_file):
    """Return a message unless each file from `create_file(path)` is renamed exactly once."""
    mount, isolated_mount = cluster.mounts[0], start_isolated_mount(cluster)
    for name in ("queued", "claimed"):
        os.mkdir(f"{mount}/{name}")
    roots = [os.open(path, os.O_RDONLY) for path in (mount, isolated_mount)]
    assert LIBC.umount2(isolated_mount.encode(), MNT_DETACH) == 0
    barrier, results, wrong_outcomes = multiprocessing.Barrier(3), multiprocessing.SimpleQueue(), []
    for root in roots:
        multiprocessing.Process(target=run_claimant, args=(root, barrier, results)).start()
    for index in range(ROUND_COUNT):
        create_file(f"{mount}/queued/{index}")
        barrier.wait()
        if (outcomes := sorted([results.get(), results.get()])) != ["ENOENT", "ok"]:
            wrong_outcomes.append(tuple(outcomes))
    if wrong_outcomes:
        return f"{len(wrong_outcomes)} of {ROUND_COUNT} races ended with {set(wrong_outcomes)}"

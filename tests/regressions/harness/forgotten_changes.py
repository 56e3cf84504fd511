"""Makes a shard forget the changes of a file while another mount has buffered writes to it."""

import mmap
import os
import signal
import time
from collections.abc import Callable

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import read_file, write_file

# A shard remembers 65,536 ranges, and more while they are under 5 s old.
RANGE_COUNT, RETENTION_SECONDS = 70_000, 5


def run_forgotten_change(cluster: Cluster, change: Callable[[], None], is_forgotten: bool) -> None:
    """Pause the first mount during `change`, which the second mount makes below its root."""
    cluster.send_signal("mount-0", signal.SIGSTOP)
    try:
        change()
        descriptor = os.open(f"{cluster.mounts[1]}/filler", os.O_WRONLY | os.O_CREAT)
        for index in range(RANGE_COUNT if is_forgotten else 1):
            os.pwrite(descriptor, b"f", 2 * index)
        os.close(descriptor)
        time.sleep(RETENTION_SECONDS + 1)
        write_file(f"{cluster.mounts[1]}/filler", b"f", flags=0)
    finally:
        cluster.send_signal("mount-0", signal.SIGCONT)


def check_writes_beside_stores(
    cluster: Cluster, run_change: Callable[[Callable[[], None]], None]
) -> list[str]:
    """Buffer writes on the first mount, and pass the second mount's stores to `run_change`.

    Only a write to the stored bytes may be dropped. Return the violations.
    """
    directory, other_directory = cluster.mounts
    # For each file: the offset of the write, and the valid pairs of outcome and content.
    # On a slow host, a write can commit before the stores.
    cases = {
        "disjoint": (3, [("ok", b"bboaa")]),
        "overlapping": (1, [("ESTALE", b"bbooo"), ("ok", b"bbaoo")]),
    }
    descriptors, violations = {}, []
    for name in cases:
        write_file(f"{directory}/{name}", b"ooooo")
        descriptors[name] = os.open(f"{directory}/{name}", os.O_WRONLY)
    for name, (offset, _) in cases.items():
        os.pwrite(descriptors[name], b"aa", offset)

    def store_bytes() -> None:
        for name in cases:
            with (
                open(f"{other_directory}/{name}", "r+b") as file,
                mmap.mmap(file.fileno(), 0) as mapping,
            ):
                mapping[:2] = b"bb"
                mapping.flush()

    run_change(store_bytes)
    for name, (_, expected) in cases.items():
        actual = get_outcome(os.fsync, descriptors[name]), read_file(f"{other_directory}/{name}")
        if actual not in expected:
            violations.append(f"{name}: fsync and read returned {actual}, expected {expected}")
    return violations

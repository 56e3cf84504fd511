# Bug: K614
"""On a healthy cluster, a mount whose $TMPDIR is full drops stores to a range that `fallocate` has
reserved. Repeating msync does not commit them.

With --control, $TMPDIR has space.
"""

import collections
import ctypes
import mmap
import os

from harness.cluster import log
from harness.commands import check_command
from harness.files import MIB
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_MIB = 400


def check_stores(cluster):
    spill_directory = f"{cluster.scratch_directory}/spill"
    os.mkdir(spill_directory)
    check_command(f"mount -t tmpfs -o size={'2g' if IS_CONTROL else '4m'} none {spill_directory}")
    cluster.stop_processes(["mount-0"])
    cluster.start_mount(0, {**os.environ, "TMPDIR": spill_directory})
    descriptor, data = (
        os.open(f"{cluster.mounts[0]}/array", os.O_CREAT | os.O_RDWR),
        os.urandom(MIB),
    )
    os.posix_fallocate(descriptor, 0, FILE_MIB * MIB)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, FILE_MIB * MIB, protection, mmap.MAP_SHARED, descriptor, 0)
    for index in range(FILE_MIB):
        LIBC.memcpy(ctypes.c_void_p(address + index * MIB), data, ctypes.c_size_t(MIB))
    for _ in range(2):
        is_failed = LIBC.msync(address, FILE_MIB * MIB, 4)
        log("msync:", os.strerror(ctypes.get_errno()) if is_failed else "ok")
    with open(f"{cluster.mounts[1]}/array", "rb") as file:
        counts = collections.Counter(file.read(MIB) == data for _ in range(FILE_MIB))
    log(result := f"{counts[False]} of {FILE_MIB} MiB of stores are missing on another mount")
    return result if counts[False] else None


run_scenario(
    check_stores,
    nodes=6,
    shards=1,
    drives_per_node=1,
    drive_size="256MiB",
    zone_size="4MiB",
    drive_model="hdd",
)

# Bug: K402
"""`umount` returns 0 before the stores to a closed mapping are committed, so a shutdown loses them.

The command first runs in a mount namespace that has the helper, which must refuse the unmount while
the cluster is unreachable. Without the helper, it must still wait for the commit.
"""

import ctypes
import mmap
import multiprocessing
import os
import signal

from harness.calls import start_thread, wait_until
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import run_scenario

FILE_BYTES = 1 << 20
SCRIPT = """
mount -t tmpfs none /sbin; [ -z "$0" ] || ln -s "$0" /sbin/umount.fuse.shinglefs
umount $2 "$1" 2> /dev/null; echo "status=$? mounts=$(grep -c " $1 " /proc/self/mountinfo)"
"""


def unmount(cluster, helper, mount, flags=""):
    command = ["unshare", "--mount", "sh", "-c", SCRIPT, helper, mount, flags]
    return cluster.launcher.run_command(*command)[1]


def signal_nodes(cluster, number):
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", number)


def store_and_unmap(path, connection):
    descriptor, protection = os.open(path, os.O_RDWR), mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, FILE_BYTES, protection, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    ctypes.string_at(address, FILE_BYTES)
    connection.send("mapped")
    connection.recv()
    ctypes.memset(address, ord("A"), FILE_BYTES)
    connection.send("stored")
    assert LIBC.munmap(address, FILE_BYTES) == 0


def check_cluster(cluster):
    write_file(path := f"{cluster.mounts[0]}/file", b"0" * FILE_BYTES)
    connection, writer_connection = multiprocessing.Pipe()
    writer = multiprocessing.Process(target=store_and_unmap, args=(path, writer_connection))
    writer.start()
    assert connection.recv() == "mapped"
    signal_nodes(cluster, signal.SIGSTOP)
    connection.send("continue")
    assert connection.recv() == "stored"
    writer.join(2)  # Its write-back may wait for the cluster.
    outcomes = [
        unmount(cluster, cluster.binary, cluster.mounts[0]),
        unmount(cluster, cluster.binary, cluster.mounts[1], "--no-canonicalize"),
    ]
    if outcomes != ["status=32 mounts=1", "status=0 mounts=0"]:
        return f"without a cluster, umount with and without stores gave {outcomes}"
    second_unmount = start_thread(unmount, cluster, "", cluster.mounts[0])
    wait_until(second_unmount.done, 2)
    signal_nodes(cluster, signal.SIGCONT)
    outcome = second_unmount.result()
    cluster.kill_process("mount-0")
    stored_bytes = read_file(f"{cluster.mounts[1]}/file").count(b"A")
    if (outcome, stored_bytes) != ("status=0 mounts=0", FILE_BYTES):
        return f"umount gave {outcome}, and {stored_bytes} of {FILE_BYTES} bytes remain"


run_scenario(check_cluster, nodes=5)

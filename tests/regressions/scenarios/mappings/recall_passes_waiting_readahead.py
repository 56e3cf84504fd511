"""A mount has hundreds of readahead requests that wait for the leases of a paused mount. The
write-back of a recall is a background request too, and must not wait behind them. A read that
waits with them must return the paused mount's buffered write.
"""

import mmap
import os
import signal

from harness.calls import Call, start_thread
from harness.files import KIB, read_file, write_file
from harness.scenario import run_scenario

REQUEST_COUNT, REQUEST_BYTES = 300, 16 * KIB


def check_cluster(cluster):
    writer, mapper, paused = cluster.mounts
    write_file(f"{mapper}/mapped", bytes(mmap.PAGESIZE))
    mapping = mmap.mmap(os.open(f"{mapper}/mapped", os.O_RDWR), 0)
    holder_descriptor = os.open(f"{paused}/leased", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(holder_descriptor, 1 << 30)
    descriptor = os.open(f"{mapper}/leased", os.O_RDWR)
    os.pwrite(holder_descriptor, b"p", 0)
    cluster.send_signal("mount-2", signal.SIGSTOP)
    try:
        for index in range(REQUEST_COUNT):
            offset = 2 * index * REQUEST_BYTES
            os.posix_fadvise(descriptor, offset, REQUEST_BYTES, os.POSIX_FADV_WILLNEED)
        waiting_read = start_thread(os.pread, descriptor, 1, 0)
        mapping[:4] = b"ssss"
        outcome = Call(write_file, f"{writer}/mapped", b"ww", 0).wait_for_outcome(20)
        read_outcome = "done" if waiting_read.done() else "pending"
    finally:
        cluster.send_signal("mount-2", signal.SIGCONT)
    if (content := waiting_read.result(60)) != b"p":
        return f"the read was {read_outcome} during the pause and returned {content}, expected b'p'"
    actual = outcome, read_outcome, read_file(f"{writer}/mapped")[:4]
    if actual != (expected := ("ok", "pending", b"wwss")):
        return f"the write, the read and the content are {actual}, expected {expected}"


run_scenario(check_cluster, nodes=5, mounts=3)

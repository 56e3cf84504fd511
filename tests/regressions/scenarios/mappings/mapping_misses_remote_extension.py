# Expected violation: 5 s after fsync of offset 9000, the mapping gave SIGBUS
# Bug: K616
"""With an O_RDWR descriptor, a mapping sees other mounts' writes as soon as those return.

One mount maps a file of 5,000 bytes, with room for growth. Another mount writes after its end, and
calls fsync. The mapping must have those bytes. There is no fault.
`--control` gives the file its final size before it is mapped.
"""

import ctypes
import mmap
import os
import signal
import time

from harness.cluster import log
from harness.files import MIB, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario


def load_bytes(address):
    """Return four bytes, or the name of the signal that ends the child which loads them."""
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        os.write(writer, ctypes.string_at(address, 4))
        os._exit(0)
    status = os.waitpid(pid, 0)[1]
    return signal.Signals(os.WTERMSIG(status)).name if status else os.read(reader, 4)


def check_mappings(cluster):
    first, second = cluster.mounts
    violations = []
    for name, offset in (("last_page", 5000), ("next_page", 9000)):
        write_file(f"{first}/{name}", b"a" * 5000 + bytes(10000 * IS_CONTROL))
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        address = LIBC.mmap(None, MIB, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
        assert ctypes.string_at(address, 5000) == b"a" * 5000
        writer = os.open(f"{second}/{name}", os.O_WRONLY)
        os.pwrite(writer, b"data", offset)
        os.fsync(writer)
        os.close(writer)
        time.sleep(5)
        actual = load_bytes(address + offset)
        os.fstat(descriptor)
        log(f"{name}: {actual} after 5 s, {load_bytes(address + offset)} after fstat")
        if actual != b"data":
            violations.append(f"5 s after fsync of offset {offset}, the mapping gave {actual}")
    return violations


run_scenario(check_mappings, timeout=120)

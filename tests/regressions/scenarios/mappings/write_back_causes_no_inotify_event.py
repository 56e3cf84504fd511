# Bug: K187
"""While a file is mapped, a watch of the root reports an entry that does not exist.

The periodic write-back opens the mount's internal directory. In the control, no file is mapped.
"""

import mmap
import os
import select
import struct

from harness.files import write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

IN_ALL_EVENTS, EVENT_HEADER = 0xFFF, struct.Struct("iIII")


def check_cluster(cluster):
    mount = cluster.mounts[0]
    write_file(f"{mount}/file", bytes(4096))
    descriptor = os.open(f"{mount}/file", os.O_RDWR)
    if not IS_CONTROL:
        mapping = mmap.mmap(descriptor, 4096)
        mapping[0] = 1
    watch_descriptor = LIBC.inotify_init()
    assert LIBC.inotify_add_watch(watch_descriptor, mount.encode(), IN_ALL_EVENTS) > 0
    if not select.select([watch_descriptor], [], [], 8)[0]:
        return None
    event = os.read(watch_descriptor, 4096)
    _, mask, _, name_bytes = EVENT_HEADER.unpack_from(event)
    name = event[EVENT_HEADER.size :][:name_bytes].rstrip(b"\0").decode()
    return f"inotify reports mask={mask:#x} for {name}, but the root lists {os.listdir(mount)}"


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K930
"""User 0 without capabilities cannot replace the worker by entering a user namespace after its
`connect`.

The process sends the request of `upgrade mount` with the product's own binary, and calls
`unshare(CLONE_NEWUSER)` after a random delay. With --control, it omits that call.
"""

import os
import random
import shutil
import socket
import time

from harness.commands import BINARY
from harness.libc import LIBC
from harness.mount_requests import call_as_user
from harness.scenario import IS_CONTROL, run_scenario

CLONE_NEWUSER, DURATION, MAX_DELAY = 0x10000000, 8, 0.0006
# Version 3 for the calling thread, and its three empty sets.
CAPABILITY_HEADER, NO_CAPABILITIES = (0x20080522).to_bytes(8, "little"), bytes(24)


def request_upgrade(address, delay):
    """Return the supervisor's reply."""
    assert LIBC.capset(CAPABILITY_HEADER, NO_CAPABILITIES) == 0
    executable = os.open(shutil.which(BINARY), os.O_PATH)
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect(b"\0" + address)
    deadline = time.perf_counter() + delay
    while time.perf_counter() < deadline:
        pass
    assert IS_CONTROL or LIBC.unshare(CLONE_NEWUSER) == 0
    try:
        socket.send_fds(connection, [b'"Upgrade"'], [executable])
        return connection.recv(4096)
    except ConnectionError:
        return b""


def check_cluster(cluster):
    address = os.getxattr(cluster.mounts[0], "system.shinglefs.supervisor")
    pid, deadline, attempt_count = cluster.get_pid("mount-0"), time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        reply = call_as_user(0, request_upgrade, address, random.uniform(0, MAX_DELAY))
        attempt_count += 1
        if cluster.get_pid("mount-0") != pid:
            return f"attempt {attempt_count} has replaced worker {pid}, with the reply {reply}"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

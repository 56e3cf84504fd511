# Bug: K900
"""A lock is free once its last `close` has returned, also if its mount is cut off meanwhile.

The partition lasts 3 s. The control has none.
"""

import fcntl
import os
import struct
import time

from harness.calls import Call, get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def set_description_lock(descriptor: int, lock_type: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi", lock_type, 0, 0, 0, 0))


LOCKS = {
    "shared": (os.O_RDONLY, fcntl.flock, fcntl.LOCK_SH, fcntl.LOCK_EX | fcntl.LOCK_NB),
    "exclusive": (os.O_RDWR, fcntl.flock, fcntl.LOCK_EX, fcntl.LOCK_EX | fcntl.LOCK_NB),
    "description": (os.O_RDWR, set_description_lock, fcntl.F_WRLCK, fcntl.F_WRLCK),
}


def check_cluster(cluster) -> list[str]:
    holders, outcomes = {}, {}
    for name, (flags, set_lock, mode, _) in LOCKS.items():
        write_file(f"{cluster.mounts[1]}/{name}", b"")
        holders[name] = os.open(f"{cluster.mounts[0]}/{name}", flags)
        set_lock(holders[name], mode)

    def close_and_lock(name: str) -> None:
        _, set_lock, _, mode = LOCKS[name]
        descriptor = os.open(f"{cluster.mounts[1]}/{name}", os.O_RDWR)
        os.close(holders[name])
        outcomes[name] = get_outcome(set_lock, descriptor, mode)

    if not IS_CONTROL:
        cluster.network.isolate_mount("mount-0")
    closes = {name: Call(close_and_lock, name) for name in LOCKS}
    time.sleep(3)
    cluster.network.remove_partitions()
    return [
        f"{name}: close gave {outcome}, and the other mount's lock {outcomes.get(name)}"
        for name, close in closes.items()
        if (outcome := close.wait_for_outcome(60), outcomes.get(name)) != ("ok", "ok")
    ]


run_scenario(check_cluster, nodes=5, has_network_faults=True)

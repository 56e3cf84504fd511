# Bug: K610
"""An exclusive unlock commits its holder's writes to other files, and reports their failure.

A process locks `index`, writes a record to `data`, and unlocks. The mount's worker dies before the
unlock. The next holder must find the record unless the unlock has failed.
`--control` leaves out the worker's death.
"""

import fcntl
import os

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_unlock(cluster):
    first, second = cluster.mounts
    write_file(f"{first}/index", b"0")
    write_file(f"{first}/data", b"old record")
    index, data = (os.open(f"{first}/{name}", os.O_WRONLY) for name in ("index", "data"))
    fcntl.flock(index, fcntl.LOCK_EX)
    os.pwrite(data, b"new record", 0)
    if not IS_CONTROL:
        cluster.kill_worker(0)
    outcomes = [
        get_outcome(os.pwrite, index, b"1", 0),
        get_outcome(fcntl.flock, index, fcntl.LOCK_UN),
    ]
    with open(f"{second}/index", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        version, record = file.read(), read_file(f"{second}/data")
    log(f"write and unlock: {outcomes}; the next holder reads {version}, {record}")
    log("fsync of data afterwards:", get_outcome(os.fsync, data))
    if outcomes == ["ok", "ok"] and record != b"new record":
        return f"the unlock succeeded, but the next holder reads index={version}, data={record}"


run_scenario(check_unlock, timeout=120)

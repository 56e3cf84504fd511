# Bug: K932
"""`upgrade mount` can be repeated after the first new worker has died during its takeover.

The mount is one of $SHINGLEFS_PREVIOUS, a binary of 7321e86e. The new worker is killed once it has
guarded that supervisor, and the old binary continues, as documented. With --control, the new worker
is killed before that, while it connects.
"""

import os
import signal
import time
from unittest import SkipTest

from harness.calls import get_outcome, start_thread
from harness.commands import BINARY, run_command
from harness.files import read_text
from harness.scenario import IS_CONTROL, run_scenario

PREVIOUS_BINARY = os.environ.get("SHINGLEFS_PREVIOUS")
# The takeover opens each of these files again, which makes it last.
OPEN_FILE_COUNT = 2000


def has_listener(pid):
    lines = [line.split() for line in read_text("/proc/net/unix").splitlines()]
    sockets = {f"socket:[{fields[6]}]" for fields in lines if fields[3] == "00010000"}
    for name in os.listdir(f"/proc/{pid}/fd"):
        try:
            if os.readlink(f"/proc/{pid}/fd/{name}") in sockets:
                return True
        except FileNotFoundError:
            pass
    return False


def check_cluster(cluster):
    if not PREVIOUS_BINARY:
        raise SkipTest("it needs SHINGLEFS_PREVIOUS")
    mount, old_pids = cluster.mounts[0], cluster.list_pids("mount-0")
    for index in range(OPEN_FILE_COUNT):
        os.open(f"{mount}/{index}", os.O_CREAT | os.O_WRONLY)
    upgrade = start_thread(cluster.launcher.run_command, BINARY, "upgrade", "mount", mount)
    while not (new_pids := set(cluster.list_pids("mount-0")) - set(old_pids)):
        pass
    (pid,) = new_pids
    while not IS_CONTROL and not has_listener(pid):
        time.sleep(0.001)
    time.sleep(0.005 * (not IS_CONTROL))
    os.kill(pid, signal.SIGKILL)
    print("the first upgrade:", result := upgrade.result())
    assert result[0] == 1 and get_outcome(os.listdir, mount) == "ok"
    results = [run_command(binary, "upgrade", "mount", mount) for binary in (BINARY, BINARY)]
    if all(exit_status for exit_status, _ in results):
        return f"each later upgrade fails: {results[-1][1]}"


run_scenario(check_cluster, binary=PREVIOUS_BINARY or BINARY, nodes=5, mounts=1, drive_model="none")

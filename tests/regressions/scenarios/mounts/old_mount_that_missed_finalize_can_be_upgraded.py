# Expected violation: ^`upgrade mount` exited with
# Bug: K734
"""A mount of the previous release that was paused during `upgrade finalize` can be upgraded.

$SHINGLEFS_PREVIOUS is a binary of 7321e86e, which has started the mount. The control does not
finalize.
"""

import os
import signal
import subprocess
import time
from unittest import SkipTest

from harness.calls import wait_until
from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

PREVIOUS_BINARY = os.environ.get("SHINGLEFS_PREVIOUS")


def check_cluster(cluster) -> str | None:
    if not PREVIOUS_BINARY:
        raise SkipTest("it needs SHINGLEFS_PREVIOUS")
    (mount,) = cluster.mounts
    cluster.stop_nodes(cluster.nodes)
    cluster.binary = BINARY
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_healthy()
    # A child of the writer would wait in `execve` for the commit of the inherited descriptor.
    arguments = ["tee", f"{mount}/file"]
    writer = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    # `tee` writes its output before the file, so the second line shows the first one's write.
    for _ in range(2):
        writer.stdin.write(b"data\n")
        writer.stdout.readline()
    cluster.send_signal("mount-0", signal.SIGSTOP)
    command = "upgrade finalize --dry-run" if IS_CONTROL else "upgrade finalize"
    assert wait_until(lambda: cluster.run_admin(command)[0] == 0, 120, 2)
    cluster.send_signal("mount-0", signal.SIGCONT)
    time.sleep(3)
    writer.stdin.write(b"data\n")
    time.sleep(1)
    exit_status, output = run_command(BINARY, "upgrade", "mount", mount, timeout=120)
    if exit_status:
        cluster.send_signal("mount-0", signal.SIGKILL)
        return f"`upgrade mount` exited with {exit_status}: {output}"
    write_file(f"{mount}/new-file", b"data")
    return None


run_scenario(check_cluster, binary=PREVIOUS_BINARY or BINARY, nodes=5, mounts=1, shards=1)

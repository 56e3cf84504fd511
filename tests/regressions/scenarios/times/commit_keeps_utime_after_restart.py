# Bug: K184
"""A paused mount has a buffered write, and another sets the file's modification time. The commit
replaces that time after a restart of all nodes. A write after that restart must still set the time.

With --control, no node restarts.
"""

import os
import signal

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

EXPLICIT_TIME_SECONDS = 5


def check_cluster(cluster):
    directory, other_directory = cluster.mounts
    write_file(f"{directory}/later", b"")
    os.write(descriptor := os.open(f"{directory}/earlier", os.O_WRONLY | os.O_CREAT), b"data")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    for name in ("earlier", "later"):
        os.utime(f"{other_directory}/{name}", (EXPLICIT_TIME_SECONDS, EXPLICIT_TIME_SECONDS))
    if not IS_CONTROL:
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
    cluster.send_signal("mount-0", signal.SIGCONT)
    write_file(f"{directory}/later", b"data", flags=0)
    os.close(descriptor)
    times = {name: os.stat(f"{other_directory}/{name}").st_mtime for name in ("earlier", "later")}
    if not int(times["earlier"]) == EXPLICIT_TIME_SECONDS < int(times["later"]):
        return f"st_mtime is {times} after utime({EXPLICIT_TIME_SECONDS})"


run_scenario(check_cluster, nodes=5, shards=1)

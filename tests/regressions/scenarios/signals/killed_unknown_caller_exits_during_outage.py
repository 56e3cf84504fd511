# Expected violation: ^the process still exists \d+ s after SIGKILL$
# Bug: K14
"""On a mount in its own pid namespace, a killed process stays until an outage ends."""

import signal
import subprocess
import time

from harness.calls import wait_until
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def signal_nodes(cluster, number):
    for node in range(5):
        cluster.send_signal(f"node-{node}", number)


def check_cluster(cluster):
    command = ["sh", "-c", f"echo; : > {start_isolated_mount(cluster)}/file"]
    signal_nodes(cluster, signal.SIGSTOP)
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    process.stdout.readline()
    time.sleep(5)
    process.kill()
    has_exited = wait_until(lambda: process.poll() is not None, 15)
    signal_nodes(cluster, signal.SIGCONT)
    return None if has_exited else "the process still exists 15 s after SIGKILL"


run_scenario(check_cluster, nodes=5, mounts=1)

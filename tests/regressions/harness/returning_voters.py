"""Voters that a recovery has named as destroyed, and that return while all others are down."""

import os
import re
import signal
import time

from harness.calls import start_thread
from harness.files import write_file
from harness.scenario import IS_CONTROL


def list_and_create(cluster):
    cluster.start_mount()
    names = os.listdir(cluster.mounts[0])
    os.mkdir(f"{cluster.mounts[0]}/acknowledged")
    return names


def check_returning_voters(cluster, is_paused=False):
    """With `is_paused`, the voters resume instead of restarting."""
    mount = cluster.mounts[0]
    write_file(f"{mount}/old-name", b"")
    cluster.stop_processes(["mount-0"])
    rows = re.findall(r"^\w+ \w+ +\w+ +(\d\S*)", cluster.check_admin("metadata list"), re.M)
    destroyed_nodes = {int(node) for row in rows for node in row.split(",")[:3]}
    for node in destroyed_nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP if is_paused else signal.SIGKILL)
    time.sleep(3)
    command = f"metadata recover --destroyed {','.join(map(cluster.get_address, destroyed_nodes))}"
    cluster.check_admin(command)
    cluster.check_admin(command, "--accept-loss")
    cluster.start_mount()
    os.rename(f"{mount}/old-name", f"{mount}/new-name")
    cluster.stop_processes(["mount-0"])

    cluster.stop_nodes(other_nodes := set(cluster.nodes) - destroyed_nodes)
    cluster.start_nodes(other_nodes if IS_CONTROL else [])
    time.sleep(5 if IS_CONTROL else 0)
    for node in destroyed_nodes:
        if is_paused:
            cluster.send_signal(f"node-{node}", signal.SIGCONT)
        else:
            cluster.start_node(node)
    time.sleep(3)
    future = start_thread(list_and_create, cluster)
    time.sleep(12)
    cluster.start_nodes([] if IS_CONTROL else other_nodes)
    early_names = future.result(60)
    time.sleep(8)
    cluster.stop_processes(["mount-0"])
    cluster.start_mount()
    names = sorted(os.listdir(mount))
    if early_names != ["new-name"] or names != ["acknowledged", "new-name"]:
        return f"the mount listed {early_names}, created `acknowledged`, and later listed {names}"

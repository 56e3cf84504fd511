"""Runs one scenario on a temporary cluster, and turns its result into an exit status."""

import contextlib
import os
import select
import shutil
import signal
import sys
import tempfile
import traceback
from unittest import SkipTest

from harness.cluster import Cluster
from harness.commands import BINARY, LauncherManager
from harness.network import Network, enter_network_namespace

IS_CONTROL = "--control" in sys.argv
EXIT_CORRECT, EXIT_VIOLATION, EXIT_ERROR, EXIT_SKIPPED = 0, 10, 11, 12
VIOLATION_PREFIX = "violation: "
DEFAULT_FLAGS = {
    "nodes": 12,
    "mounts": 2,
    "drive_size": "128MiB",
    "zone_size": "1MiB",
    "metadata_drive_size": "64MiB",
    "scale": 16,
}


def create_cluster(cluster, flags, settings, racks, has_network_faults):
    cluster.start_cluster(*(f"--{key.replace('_', '-')}={value}" for key, value in flags.items()))
    if not (settings or racks or has_network_faults):
        return
    cluster.stop_cluster()
    cluster.change_settings(settings or {})
    for node, rack in enumerate(racks):
        cluster.edit_config(node, r"^\[node]$", f'[node]\nrack = "rack-{rack}"')
    cluster.start_nodes(cluster.nodes)
    for index in range(len(cluster.mounts)):
        cluster.start_mount(index)
    cluster.wait_until_healthy()
    if has_network_faults:
        cluster.network = Network(cluster)


def report_result(function):
    """Print the result of `function`, and return the exit status for it."""
    try:
        violation = function()
    except SkipTest as reason:
        print(f"skipped: {reason}", flush=True)
        return EXIT_SKIPPED
    except BaseException as error:
        traceback.print_exc()
        print(f"error: {error!r}", flush=True)
        return EXIT_ERROR
    if not violation:
        print("correct", flush=True)
        return EXIT_CORRECT
    for text in violation if isinstance(violation, list) else [violation]:
        print(VIOLATION_PREFIX + " ".join(text.split()), flush=True)
    return EXIT_VIOLATION


def run_scenario(
    scenario, timeout=330, binary=BINARY, settings=None, racks=(), has_network_faults=False, **flags
):
    """Call `scenario(cluster)`, which returns a description or a list of violations, or None.

    `flags` go to `local up`, and `settings` into [node_settings]. `racks` has each node's rack.
    The scenario runs in a child process, so that a blocked call cannot prevent the cleanup.
    """
    enter_network_namespace()
    flags, manager = DEFAULT_FLAGS | flags, LauncherManager()
    manager.start()
    base_directory = tempfile.mkdtemp(prefix="shinglefs-", dir="/dev/shm")
    os.chmod(base_directory, 0o755)
    cluster = Cluster(
        base_directory, manager.create_launcher(), binary, flags["nodes"], flags["mounts"]
    )

    def create_and_run():
        try:
            create_cluster(cluster, flags, settings, racks, has_network_faults)
            return scenario(cluster)
        except RuntimeError:
            cluster.print_log_tails()
            raise

    # The child's exit may block on its open files, so it sends its exit status through a pipe.
    status_reader, status_writer = os.pipe()
    if (child_pid := os.fork()) == 0:
        os.setpgid(0, 0)
        os.write(status_writer, bytes([report_result(create_and_run)]))
        os._exit(0)
    os.close(status_writer)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_ERROR))
    try:
        status = select.select([status_reader], [], [], timeout)[0] and os.read(status_reader, 1)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child_pid, signal.SIGKILL)
        if log_directory := os.environ.get("SHINGLEFS_LOG_DIRECTORY"):
            shutil.copytree(f"{cluster.directory}/logs", log_directory, dirs_exist_ok=True)
        cluster.remove_cluster()
    if not status:
        print(f"error: the scenario died or exceeded timeout={timeout} s")
    sys.exit(status[0] if status else EXIT_ERROR)

"""The processes, configuration files and admin commands of a `shinglefs local up` cluster."""

import collections
import contextlib
import glob
import json
import os
import re
import select
import signal
import time
import tomllib

from harness.calls import wait_until
from harness.commands import BINARY, check_success, run_command
from harness.files import Dataset, read_text, write_file
from harness.libc import LIBC, MNT_DETACH, MNT_FORCE

FIRST_GROUP_IDS = {"node": 61000, "mount": 62000}
LOG_MARK_DIRECTORIES = "/run/shinglefs-log-marks", f"/dev/shm/shinglefs-log-marks-{os.geteuid()}*"
START_TIME = time.monotonic()
Column = collections.namedtuple("Column", "node drive zone state")


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def list_mount_points():
    paths = [line.split()[1] for line in read_text("/proc/self/mounts").splitlines()]
    return [re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), path) for path in paths]


def list_process_tree(pid):
    children = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            children += read_text(path).split()
    return [pid, *(found for child in children for found in list_process_tree(int(child)))]


def get_server_pid(pid):
    """Return the worker of the mount that process `pid` has started, or `pid` without children."""
    return list_process_tree(pid)[-1]


def has_runnable_thread(pid):
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(OSError):
            if read_text(path).rpartition(") ")[2].startswith(("R", "S")):
                return True
    return False


class Cluster:
    def __init__(self, base_directory, launcher, binary, node_count, mount_count):
        self.base_directory, self.launcher, self.binary = base_directory, launcher, binary
        self.directory = f"{base_directory}/cluster"
        self.scratch_directory = f"{base_directory}/scratch"
        self.nodes = list(range(node_count))
        self.mounts = [f"{self.directory}/mnt/{index}" for index in range(mount_count)]
        self.dataset = Dataset(self.mounts)
        self.network = None
        os.mkdir(self.scratch_directory)

    def remove_cluster(self):
        pid_paths = glob.glob("*.pid", root_dir=f"{self.directory}/pids")
        # A worker that is killed before its supervisor is replaced.
        for path in sorted(pid_paths, key=len):
            self.send_signal(path.removesuffix(".pid"), signal.SIGKILL)
        for path in reversed(list_mount_points()):
            if path.startswith(f"{self.base_directory}/"):
                # MNT_FORCE aborts the FUSE connection, which ends all calls that wait for it.
                LIBC.umount2(path.encode(), MNT_FORCE | MNT_DETACH)
        run_command("rm", "-rf", "--one-file-system", self.base_directory)

    def run_binary(self, *arguments, timeout=150):
        return self.launcher.run_command(self.binary, *arguments, timeout=timeout)

    def run_local(self, command, *flags):
        return self.run_binary("local", command, "--dir", self.directory, *flags)

    def start_cluster(self, *flags):
        """Start every process that is not running."""
        check_success(self.run_local("up", *flags))

    def stop_cluster(self):
        self.run_local("down")

    def restart_cluster(self, binary=None):
        self.stop_cluster()
        self.binary = binary or self.binary
        self.start_cluster()

    def run_admin(self, *arguments, timeout=150):
        """Return the exit status and the output. Each argument is split at spaces."""
        words = " ".join(map(str, arguments)).split()
        return self.run_binary(*words, "--config", f"{self.directory}/admin.toml", timeout=timeout)

    def check_admin(self, *arguments, timeout=150):
        return check_success(self.run_admin(*arguments, timeout=timeout))

    def log_admin(self, command, timeout=120):
        exit_status, output = self.run_admin(command, timeout=timeout)
        log(f"`{command}` exited with {exit_status}:\n{output[-2000:]}")
        return exit_status, output

    def run_import(self, *arguments, **options):
        return run_command(
            BINARY, "import", *arguments, "--config", f"{self.directory}/mount.toml", **options
        )

    def inject_fault(self, node, drive, fault):
        self.check_admin(f"drive-fault --node {node} --drive {drive} {fault}")

    def get_json(self, command):
        output = self.run_admin(command, "--json")[1]
        if not (match := re.search(r"^[\[{]", output, re.M)):
            raise RuntimeError(f"`{command} --json` printed {output!r}")
        return json.JSONDecoder().raw_decode(output, match.start())[0]

    def get_status(self):
        return self.get_json("status")

    def format_status(self):
        status = self.get_status()
        return f"{status['health']} {[problem['description'] for problem in status['problems']]}"

    def get_quotas(self):
        """Return the rows of `quota list`, by path or user id."""
        return {row["path"] or row["user"]: row for row in self.get_json("quota list")}

    def wait_until_healthy(self, timeout=90):
        time.sleep(2)
        self.check_admin(f"wait-healthy --timeout {timeout}", timeout=timeout + 20)

    def list_segments(self, names=None):
        """Return the columns of each segment of `dataset`, or of its files in `names`."""
        segments = {}
        for name in names or self.dataset.sizes:
            for line in self.check_admin("file-info", self.dataset.get_path(name)).splitlines():
                if match := re.match(r"segment (0x\w+):", line):
                    columns = segments[match[1]] = []
                elif match := re.match(r"[0-7PQ] +(\d+) +([0-9a-f]{16}) +(\d+) +(.*)", line):
                    columns.append(Column(int(match[1]), match[2], int(match[3]), match[4]))
        return segments

    def read_log(self, name):
        return read_text(f"{self.directory}/logs/{name}.log")

    def print_log_tails(self, line_count=8):
        for path in sorted(glob.glob("*.log", root_dir=f"{self.directory}/logs")):
            name = path.removesuffix(".log")
            print(f"--- {name}, pid {self.get_pid(name)}")
            for line in self.read_log(name).splitlines()[-line_count:]:
                print(line[:300])

    def read_config(self, node):
        with open(self.get_config_path(node), "rb") as file:
            return tomllib.load(file)

    def cut_power(self, nodes):
        """Kill the nodes, and delete their log marks as a reboot does."""
        self.kill_nodes(nodes)
        for node in nodes:
            cluster_id = int(self.read_config(node)["cluster"]["id"], 16)
            patterns = (f"{directory}/{cluster_id:x}-{node}" for directory in LOG_MARK_DIRECTORIES)
            (path,) = (path for pattern in patterns for path in glob.glob(pattern))
            os.unlink(path)

    def get_config_path(self, node):
        return f"{self.directory}/node-configs/node-{node}.toml"

    def get_drive_path(self, node, drive):
        """`drive` is "metadata" or the index of a data drive."""
        name = drive if drive == "metadata" else f"data-{drive}"
        return f"{self.directory}/nodes/{node}/{name}.drive"

    def get_address(self, node):
        return re.search(r'^address = "(.*)"', read_text(self.get_config_path(node)), re.M)[1]

    def edit_config(self, node, pattern, replacement):
        path = self.get_config_path(node)
        text, count = re.subn(pattern, replacement, read_text(path), count=1, flags=re.M)
        assert count, f"pattern={pattern!r} is not in {path}"
        write_file(path, text.encode())

    def change_settings(self, settings):
        """Set keys of [node_settings] on all nodes. The value None restores the default."""
        for node in self.nodes:
            for key, value in settings.items():
                self.edit_config(node, rf"^{key} = .*\n|\Z", "")
                if value is not None:
                    self.edit_config(
                        node, r"^\[node_settings]$", rf"\g<0>\n{key} = {json.dumps(value)}"
                    )

    def get_group_id(self, name):
        """Return the group id that `start_process` gives process `name`, or that of "admin"."""
        kind, _, index = name.partition("-")
        return os.getgid() if kind == "admin" else FIRST_GROUP_IDS[kind] + int(index)

    def get_main_pid(self, name):
        """Return the pid in the file of `name`, or None unless it runs and belongs to this cluster.

        For a mount, that is the supervisor.
        """
        with contextlib.suppress(OSError, ValueError):
            pid = int(read_text(f"{self.directory}/pids/{name}.pid"))
            return pid if self.directory in read_text(f"/proc/{pid}/cmdline") else None

    def get_pid(self, name):
        """Return the process that does the work of `name`, which for a mount is its worker."""
        return (self.list_pids(name) or [None])[-1]

    def list_pids(self, name):
        if not (pid := self.get_main_pid(name)):
            return []
        return [pid] if name.startswith("node-") else list_process_tree(pid)

    def send_signal(self, name, number):
        """Signal all processes of `name`, parents first, so that no worker is replaced."""
        pids = self.list_pids(name)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        # The threads of a process keep running until the scheduler has run one for the signal.
        if number == signal.SIGSTOP:
            wait_until(lambda: not any(map(has_runnable_thread, pids)), 10, 0.001)

    def stop_processes(self, names, number=signal.SIGTERM):
        """Send signal `number` to all processes, and wait for their exits."""
        descriptors = []
        for pid in (pid for name in names for pid in self.list_pids(name)):
            with contextlib.suppress(ProcessLookupError):
                descriptors.append(os.pidfd_open(pid))
        for descriptor in descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, number)
        for descriptor in descriptors:
            select.select([descriptor], [], [], 30)
            os.close(descriptor)

    def kill_process(self, name):
        self.stop_processes([name], signal.SIGKILL)

    def stop_nodes(self, nodes, number=signal.SIGTERM):
        self.stop_processes([f"node-{node}" for node in nodes], number)

    def kill_nodes(self, nodes):
        self.stop_nodes(nodes, signal.SIGKILL)

    def start_process(self, name, arguments, environment=None):
        pid = self.launcher.start_daemon(
            [self.binary, *arguments],
            f"{self.directory}/logs/{name}.log",
            group=self.get_group_id(name),
            env=environment,
        )
        write_file(f"{self.directory}/pids/{name}.pid", b"%d\n" % pid)

    def start_node(self, node, environment=None):
        self.start_process(
            f"node-{node}", ["node", "--config", self.get_config_path(node)], environment
        )

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)

    def start_mount(self, index=0, environment=None):
        path = self.mounts[index]
        arguments = ["mount", "--config", f"{self.directory}/mount.toml", path]
        self.start_process(f"mount-{index}", arguments, environment)
        if not wait_until(lambda: path in list_mount_points(), 90, 0.05):
            raise RuntimeError(f"{path} was not mounted within 90 s")

    def upgrade_mount(self, index=0):
        check_success(self.run_binary("upgrade", "mount", self.mounts[index]))

    def kill_worker(self, index=0, number=signal.SIGKILL):
        """End the worker of a mount, and return once the supervisor has started another."""
        name = f"mount-{index}"
        supervisor, pid = self.get_main_pid(name), self.get_pid(name)
        assert pid != supervisor, f"{name} has no worker"
        os.kill(pid, number)
        if not wait_until(lambda: self.get_pid(name) not in (pid, supervisor), 60, 0.005):
            raise RuntimeError(f"worker {pid} of {name} was not replaced within 60 s")

    def format_drive(self, node, drive):
        """Erase a drive of a stopped node."""
        paths = self.get_config_path(node), self.get_drive_path(node, drive)
        check_success(self.run_binary("format", "--force", "--config", *paths))

    def replace_metadata_drives(self, nodes):
        """Kill `nodes` together, and start them with blank metadata drives."""
        self.kill_nodes(nodes)
        for node in nodes:
            self.format_drive(node, "metadata")
        self.start_nodes(nodes)

        def are_nodes_reachable():
            output = self.run_admin("metadata list")[1]
            return not any(self.get_address(node) in output for node in nodes)

        wait_until(are_nodes_reachable, 30)
        time.sleep(4)

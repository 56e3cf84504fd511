"""Child processes."""

import os
import subprocess
import time
from multiprocessing.managers import BaseManager
from pathlib import Path

from harness.calls import start_thread

BINARY = os.environ.get("SHINGLEFS", "shinglefs")
TIMEOUT_EXIT_STATUS = 124


def run_command(*arguments, timeout=120, **options):
    """Return the exit status and the output. A single argument is a shell command line."""
    try:
        result = subprocess.run(
            list(map(str, arguments)),
            shell=len(arguments) == 1,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout,
            **options,
        )
        exit_status, output = result.returncode, result.stdout
    except subprocess.TimeoutExpired as error:
        exit_status, output = TIMEOUT_EXIT_STATUS, error.stdout or b""
    return exit_status, output.decode(errors="replace").strip()


def check_success(result):
    """Return the output of a `run_command` result, or raise if its exit status is not 0."""
    exit_status, output = result
    if exit_status:
        raise RuntimeError(f"exit status {exit_status}: {output[-1000:]}")
    return output


def check_command(*arguments, **options):
    return check_success(run_command(*arguments, **options))


class Launcher:
    """Starts commands from a process that has no file of the cluster open.

    A child closes its inherited descriptors, and each close commits that file's buffered writes.
    """

    def run_command(self, *arguments, **options):
        return run_command(*arguments, **options)

    def start_daemon(self, arguments, log_path, **options):
        with open(log_path, "a") as log_file:
            process = subprocess.Popen(
                arguments,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                **options,
            )
        # `Popen` returns during `execve`, before the command line identifies the process.
        while process.poll() is None and not Path(f"/proc/{process.pid}/cmdline").read_bytes():
            time.sleep(0.001)
        start_thread(process.wait)
        return process.pid


class LauncherManager(BaseManager):
    pass


LauncherManager.register("create_launcher", Launcher)

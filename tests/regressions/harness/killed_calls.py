"""Calls whose process is killed while they wait."""

import os
import signal
import time


def start_call(function, *arguments) -> int:
    """Return a child process that has been in `function` for half a second."""
    if (pid := os.fork()) == 0:
        function(*arguments)
        os._exit(0)
    time.sleep(0.5)
    return pid


def kill_child(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)

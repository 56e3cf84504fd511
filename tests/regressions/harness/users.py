"""Calls by unprivileged users."""

import multiprocessing
import os
import traceback

from harness.calls import get_outcome


def start_as_user(uid, function, groups=()):
    """Fork a process that runs `function` with user and group `uid`, and return its pid."""
    pid = os.fork()
    if pid == 0:
        try:
            os.setgroups(groups)
            os.setgid(uid)
            os.setuid(uid)
            function()
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
    return pid


def wait_for_success(pid):
    if status := os.waitpid(pid, 0)[1]:
        raise RuntimeError(f"process {pid} ended with wait status {status}")


def get_outcome_as_user(uid, function, *arguments):
    results = multiprocessing.SimpleQueue()
    wait_for_success(start_as_user(uid, lambda: results.put(get_outcome(function, *arguments))))
    return results.get()

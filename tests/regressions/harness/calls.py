"""Calls that may fail or block: their outcomes, threads and timeouts."""

import concurrent.futures
import errno
import threading
import time


def get_outcome(function, *arguments, **options):
    """Return "ok", or the name of the errno with which `function` fails."""
    try:
        function(*arguments, **options)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def start_thread(function, *arguments):
    """Run `function` in a daemon thread, and return a future of its result."""
    future = concurrent.futures.Future()

    def run_function():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def call_with_timeout(function, *arguments, timeout=60):
    """Return the result of `function`, or raise TimeoutError after `timeout` seconds."""
    return start_thread(function, *arguments).result(timeout)


class Call:
    """A call into a mount that runs in the background."""

    def __init__(self, function, *arguments):
        self.future = start_thread(get_outcome, function, *arguments)

    def wait_for_outcome(self, timeout):
        """Return the result of `get_outcome`, or "pending" after `timeout` seconds."""
        try:
            return self.future.result(max(timeout, 0))
        except TimeoutError:
            return "pending"


def wait_until(predicate, timeout, interval=0.2):
    """Return the first true value of `predicate`, or its last value after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value

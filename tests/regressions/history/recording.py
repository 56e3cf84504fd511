"""Records the operations, their results and the samples of `status` in the history file."""

import contextlib
import errno
import json
import os
import sqlite3
import time
import traceback

from history.sqlite_reads import read_errors
from history.state import (
    ALL_MOUNTS,
    context,
    count_rounds,
    get_time,
    log_index,
    options,
    pending_times,
)


class ViolationError(Exception):
    pass


def check_condition(condition, describe):
    if not condition:
        raise ViolationError(describe() if callable(describe) else describe)


def append_record(**fields):
    os.write(context.history_descriptor, (json.dumps(fields) + "\n").encode())


@contextlib.contextmanager
def record_operation(name, mounts=ALL_MOUNTS, since=None, pause=None):
    """Record the block's outcome and suppress its errors. Its descriptors opened at `since`."""
    start_time, outcome = get_time(), {"result": "ok", "detail": ""}
    pending_times[context.worker_index] = start_time
    read_errors.clear()
    try:
        yield outcome
    except OSError as error:
        frames = [
            frame
            for frame in traceback.extract_tb(error.__traceback__)
            if frame.filename.startswith(os.path.dirname(__file__))
        ]
        outcome.update(
            result=errno.errorcode.get(error.errno, "EUNKNOWN"),
            detail=f"{frames[-1].name}:{frames[-1].lineno}:{frames[-1].line[:60]} "
            f"{error.strerror} {outcome['detail']}",
        )
    except sqlite3.Error as error:
        outcome.update(
            result="VIOLATION"
            if "malformed" in str(error) and errno.EIO not in read_errors
            else "ENOSPC"
            if error.sqlite_errorname == "SQLITE_FULL"
            else "EIO",
            detail=f"SQLite error: {error!r} {error.sqlite_errorname}",
        )
    except ViolationError as violation:
        outcome.update(result="VIOLATION", detail=f"{violation} {outcome['detail']}")
    pending_times[context.worker_index] = 0
    append_record(
        name=name,
        worker=context.worker_index,
        start=start_time,
        end=get_time(),
        since=since or start_time,
        mounts=list(mounts),
        **outcome,
    )
    time.sleep((options.pause if pause is None else pause) if outcome["result"] == "ok" else 0.3)


def sample_status(cluster):
    for log_index[0] in count_rounds():
        with contextlib.suppress(Exception):
            status = cluster.get_status()
            append_record(
                status=status["health"],
                start=get_time(),
                available=status["available_bytes"],
                fill=round(status["live_bytes"] / status["capacity_bytes"], 2),
                problems=[problem["description"][:160] for problem in status["problems"]],
                **{
                    key: status[key]
                    for key in (
                        "lost_bytes",
                        "max_open_zone_count",
                        "rejected_write_count",
                        "unreadable_segment_count",
                    )
                },
            )
        time.sleep(4)

# Bug: K608
"""A `writev` that returns a short count must have appended only that many bytes, or a later call
must fail.

Each process appends records of two requests to its own `O_APPEND | O_DSYNC` file, and writes the
rest after a short count, as stdio does. It starts a new file after any error. The control upgrades
instead of killing.
"""

import contextlib
import itertools
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_all
from harness.scenario import IS_CONTROL, run_scenario

WRITER_COUNT, VECTOR_COUNT, RECORD_COUNT, DURATION = 12, 300, 5, 100


def append_records(path: str) -> tuple[bytes, list[int]]:
    """Return the content that the calls have confirmed, and the short counts."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    content, short_counts = b"", []
    try:
        for index in range(RECORD_COUNT):
            vectors = [b"%03d.%03d " % (index, part) for part in range(VECTOR_COUNT)]
            record, written_bytes = b"".join(vectors), os.writev(descriptor, vectors)
            if written_bytes < len(record):
                short_counts.append(written_bytes)
                write_all(descriptor, record[written_bytes:])
            content += record
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    return content, short_counts


def run_writer(cluster, writer: int, violations) -> None:
    for index in itertools.count():
        path, other_path = (f"{mount}/logs/{writer}-{index}" for mount in cluster.mounts)
        with contextlib.suppress(OSError):
            expected, short_counts = append_records(path)
            if (actual := read_file(other_path)) != expected:
                violations.put(
                    f"no call failed, and writev returned the short counts {short_counts}, "
                    f"but the file has {len(actual)} bytes, expected {len(expected)}"
                )
        get_outcome(os.unlink, other_path)


def check_cluster(cluster) -> str | None:
    os.mkdir(f"{cluster.mounts[0]}/logs")
    violations, deadline = multiprocessing.Queue(), time.monotonic() + DURATION
    for writer in range(WRITER_COUNT):
        arguments = cluster, writer, violations
        multiprocessing.Process(target=run_writer, args=arguments, daemon=True).start()
    replacement_count = 0
    while time.monotonic() < deadline and violations.empty():
        time.sleep(0.2)
        if IS_CONTROL:
            cluster.upgrade_mount()
        else:
            cluster.kill_worker()
        get_outcome(os.statvfs, cluster.mounts[0])
        replacement_count += 1
    return (
        None
        if violations.empty()
        else f"after {replacement_count} replacements, {violations.get()}"
    )


run_scenario(check_cluster, nodes=5, drive_size="512MiB", zone_size="2MiB")

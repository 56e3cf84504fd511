# Bug: K335
"""An append into a page with stores must not replace another mount's committed record.

Two mounts take turns of two records. For each, they store to their own byte of a mapped header,
append, and call `fsync`. No calls overlap. The control omits the stores.
"""

import fcntl
import mmap
import os

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, ROUND_COUNT = 100, 10
RECORD_IDS = range(1, 11)


def append_records(paths: list[str], flag_name: str) -> None:
    write_file(paths[0], bytes(RECORD_BYTES))
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    headers = [mmap.mmap(descriptor, RECORD_BYTES) for descriptor in descriptors]
    for record_id in RECORD_IDS:
        index, record = record_id // 2 % 2, bytes([record_id]) * RECORD_BYTES
        if not IS_CONTROL:
            headers[index][index] = record_id
        if flag_name == "RWF_APPEND":
            os.pwritev(descriptors[index], [record], 0, os.RWF_APPEND)
        else:
            fcntl.fcntl(descriptors[index], fcntl.F_SETFL, os.O_APPEND)
            os.write(descriptors[index], record)
        os.fsync(descriptors[index])
    for header, descriptor in zip(headers, descriptors, strict=True):
        header.close()
        os.close(descriptor)


def check_appends(cluster):
    expected = b"".join(bytes([record_id]) * RECORD_BYTES for record_id in RECORD_IDS)
    problems = []
    for flag_name in ("RWF_APPEND", "O_APPEND"):
        wrong_ids = []
        for index in range(ROUND_COUNT):
            paths = [f"{mount}/{flag_name}-{index}" for mount in cluster.mounts]
            append_records(paths[:2], flag_name)
            if (actual := read_file(paths[2])[RECORD_BYTES:]) != expected:
                wrong_ids.append(list(actual[::RECORD_BYTES]))
        if wrong_ids:
            problems.append(
                f"{flag_name}: {len(wrong_ids)} of {ROUND_COUNT} files lack records: {wrong_ids[0]}"
            )
    return problems


run_scenario(check_appends, nodes=5, mounts=3, drive_model="none")

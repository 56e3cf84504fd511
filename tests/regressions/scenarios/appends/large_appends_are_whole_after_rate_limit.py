# Bug: K75
"""Large appends wait for a rate limit, some in memory and some in temporary files. Each adds
exactly its bytes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.files import MIB, read_file
from harness.scenario import run_scenario

FILE_COUNT, RECORD_LENGTHS = 12, [9 * MIB + 1, MIB + 7]


def check_appends(cluster):
    cluster.check_admin("share set --user 0 --bandwidth 30MB")
    time.sleep(2)

    def append_records(name):
        records = [os.urandom(length) for length in RECORD_LENGTHS]
        descriptor = os.open(f"{cluster.mounts[0]}/{name}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        assert [os.write(descriptor, record) for record in records] == RECORD_LENGTHS
        os.close(descriptor)
        return b"".join(records)

    contents = list(ThreadPoolExecutor(FILE_COUNT).map(append_records, range(FILE_COUNT)))
    cluster.check_admin("share remove --user 0")
    return [
        f"file {name} differs from its records"
        for name, content in enumerate(contents)
        if read_file(f"{cluster.mounts[1]}/{name}") != content
    ]


run_scenario(check_appends, shards=1)

# Bug: K172
"""A mount has a buffered write. Another mount then rewrites, fsyncs and closes the file. A later
`open` on the first mount reads the buffered bytes instead of those of that `close`, although their
commit discards them: the file then has the other mount's bytes, without any further write.

With --control, the first write is fsynced at once.
"""

import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    violations = []
    for name, flags in {"overwrite": 0, "rewrite": os.O_TRUNC}.items():
        path, other_path = (f"{mount}/{name}" for mount in cluster.mounts)
        write_file(path, b"original")
        descriptor = os.open(path, os.O_WRONLY)
        os.pwrite(descriptor, b"AAAAAAAA", 0)
        if IS_CONTROL:
            os.fsync(descriptor)
        time.sleep(0.3)
        write_file(other_path, b"BBBBBBBB", flags)
        opened_content = read_file(path)
        os.close(descriptor)
        if opened_content != (final_content := read_file(path)):
            violations.append(f"{name}: an open read {opened_content}, expected {final_content}")
    return violations


run_scenario(check_cluster, nodes=5)

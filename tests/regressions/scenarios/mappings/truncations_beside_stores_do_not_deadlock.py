"""Two mounts with dirty pages truncate one file at once. Each truncation recalls the other mount's
pages, which that kernel does not write back before its own truncation has returned.
"""

import mmap
import os
import signal
import time

from harness.calls import Call
from harness.files import read_file, write_file
from harness.scenario import run_scenario


def check_cluster(cluster):
    *paths, reader_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(paths[0], bytes(2 * mmap.PAGESIZE))
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
    for index, mapping in enumerate(mappings):
        mapping[index] = mapping[mmap.PAGESIZE + index] = ord("s")
    # A paused leader receives both truncations before it sends a recall.
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    calls = [Call(os.ftruncate, descriptor, mmap.PAGESIZE) for descriptor in descriptors]
    time.sleep(0.2)
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    if (outcomes := [call.wait_for_outcome(30) for call in calls]) != ["ok", "ok"]:
        return f"the truncations returned {outcomes}"
    for descriptor in descriptors:
        os.fsync(descriptor)
    if (content := read_file(reader_path)) != b"ss".ljust(mmap.PAGESIZE, b"\0"):
        return f"the file has {len(content)} bytes, and starts with {content[:2]}"


run_scenario(check_cluster, nodes=5, mounts=3)

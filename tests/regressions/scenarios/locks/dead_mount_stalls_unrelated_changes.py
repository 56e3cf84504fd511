# Bug: K680
"""One call waits for the lease of a dead mount. After 4,096 further changes, every change of its
mount on that shard waits too, including fsync and rename of unrelated files.

With --control, the mount dies too, but no call touches its file.
"""

import os
import threading
import time

from harness.calls import Call, start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT = 16


def check_unrelated_changes(cluster):
    survivor, victim = cluster.mounts
    is_stopped, durations = threading.Event(), []

    def publish_files(directory):
        while not is_stopped.is_set():
            start_time = time.monotonic()
            write_file(f"{directory}/file.tmp", b"x" * 100)
            os.rename(f"{directory}/file.tmp", f"{directory}/file")
            durations.append(time.monotonic() - start_time)

    directories = [f"{survivor}/job-{index}" for index in range(THREAD_COUNT)]
    for directory in directories:
        os.mkdir(directory)
    os.write(os.open(f"{victim}/job.log", os.O_CREAT | os.O_WRONLY), b"step 1\n")
    cluster.kill_process("mount-1")
    if not IS_CONTROL:
        # What `job > job.log` does when the job restarts on another host.
        Call(write_file, f"{survivor}/job.log", b"restarted\n")
    futures = [start_thread(publish_files, directory) for directory in directories]
    for _ in range(8):
        time.sleep(5)
        log(f"{len(durations)} unrelated files published")
    is_stopped.set()
    for future in futures:
        future.result(60)
    log(f"the slowest write, fsync and rename took {max(durations):.1f} s")
    if max(durations) > 10:
        return f"publishing an unrelated file took {max(durations):.1f} s"
    return None


run_scenario(check_unrelated_changes, nodes=5, shards=1)

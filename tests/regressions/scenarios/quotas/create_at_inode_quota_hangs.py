# Bug: K663
"""Four threads of one mount open and close `tempfile.TemporaryFile`, which uses O_TMPFILE, in a
tree whose inode quota has room for two more. Every call must succeed or give EDQUOT.

--control uses one thread, which keeps three files open and so reaches the limit too.
"""

import errno
import os
import tempfile
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

THREAD_COUNT, FILE_COUNT = (1, 3) if IS_CONTROL else (4, 1)
DURATION_SECONDS, STALL_SECONDS = 30, 45


def check_cluster(cluster):
    root, other_root = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(root)
    for index in range(20):
        write_file(f"{root}/{index}", b"data")
    cluster.check_admin(f"quota set --path {root} --inodes 23")
    start_time, call_times, counts = time.monotonic(), {}, {"ok": 0, "EDQUOT": 0}

    def run_worker(worker):
        while time.monotonic() < start_time + DURATION_SECONDS:
            call_times[worker], files = time.monotonic(), []
            try:
                for _ in range(FILE_COUNT):
                    files.append(tempfile.TemporaryFile(dir=root))
                    counts["ok"] += 1
            except OSError as error:
                counts[errno.errorcode[error.errno]] += 1
            for file in files:
                file.close()
        del call_times[worker]

    threads = [threading.Thread(target=run_worker, args=(index,)) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        time.sleep(1)
        ages = [round(time.monotonic() - start) for start in list(call_times.values())]
        if max(ages, default=0) > STALL_SECONDS:
            log(counts, cluster.format_status())
            cluster.log_admin("list-holders")
            cluster.log_admin("quota list")
            creation = start_thread(get_outcome, write_file, f"{other_root}/new", b"")
            time.sleep(10)
            outcome = creation.result() if creation.done() else "blocked too"
            return f"the threads are blocked for {ages} s; a create on the other mount: {outcome}"
    log(counts)


run_scenario(check_cluster, nodes=5)

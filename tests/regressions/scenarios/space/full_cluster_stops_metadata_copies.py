# Bug: K669
"""The cluster is full, and `metadata_copy_period` is 10 s. Every group must keep a copy that is
about one period old, or `status` must say that it has none.

--control deletes a tenth of the files after the filling.
"""

import calendar
import os
import time

from harness.cluster import log
from harness.files import fill_drives
from harness.scenario import IS_CONTROL, run_scenario

PERIOD_SECONDS = 10


def check_cluster(cluster):
    # All holders get their first copies.
    time.sleep(PERIOD_SECONDS + 1)
    os.mkdir(directory := f"{cluster.mounts[0]}/data")
    fill_drives(directory)
    for name in os.listdir(directory)[::10] if IS_CONTROL else []:
        os.unlink(f"{directory}/{name}")
    time.sleep(6 * PERIOD_SECONDS)
    ages = {}
    for line in cluster.check_admin("metadata list").splitlines()[1:]:
        copy_time = calendar.timegm(time.strptime(line.split()[-1], "%Y-%m-%dT%H:%M:%SZ"))
        ages[line.split("  ")[0]] = round(time.time() - copy_time)
    log(ages, status := cluster.format_status())
    result = cluster.log_admin("metadata copy")
    if max(ages.values()) > 4 * PERIOD_SECONDS and "cop" not in status:
        return (
            f"the newest copies have the ages {ages} s; status: {status}; `metadata copy`: {result}"
        )


settings = {"metadata_copy_period": f"{PERIOD_SECONDS}s"}
run_scenario(check_cluster, nodes=11, mounts=1, drive_size="64MiB", settings=settings)

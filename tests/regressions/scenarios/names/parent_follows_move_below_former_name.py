# Bug: K619
"""`..` follows another mount that moves a directory below a new one with its former name.

The working directory is `run`. The second mount nests it as run/previous. With --control, the new
parent keeps its temporary name.
"""

import os
import time

from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_parent(cluster):
    local, remote = cluster.mounts
    os.mkdir(f"{local}/run")
    os.chdir(f"{local}/run")
    os.mkdir(f"{remote}/temporary")
    os.rename(f"{remote}/run", f"{remote}/temporary/previous")
    parent = f"{remote}/temporary" if IS_CONTROL else f"{remote}/run"
    os.rename(f"{remote}/temporary", parent)
    violations = []
    for name in ("first", "second", "third"):
        time.sleep(2)
        start_time = time.monotonic()
        write_file(f"../{name}", b"result")
        duration = time.monotonic() - start_time
        log(f"../{name} took {duration:.1f} s; the parent has {sorted(os.listdir(parent))}")
        if name not in os.listdir(parent):
            violations.append(f"../{name} took {duration:.1f} s and is not in the parent")
    log("the root has", sorted(os.listdir(remote)))
    os.chdir("/")
    return violations


run_scenario(check_parent)

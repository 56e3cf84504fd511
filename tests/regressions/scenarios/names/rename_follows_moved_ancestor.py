# Bug: K700
"""A relative rename succeeds after another mount has moved an ancestor of the working directory.

The working directory is old/job/work. The second mount renames old/job to job, so `old` is no
longer an ancestor. With --control, the first mount makes that rename itself. It is tested with a
known and an unknown caller.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.pid_namespace import start_isolated_mount
from harness.scenario import IS_CONTROL, run_scenario


def check_renames(local, mover):
    violations = []
    for name in ("source", "target"):
        os.makedirs(f"{local}/{name}/old/job/work/result")
        os.chdir(f"{local}/{name}/old/job/work")
        os.rename(f"{mover}/{name}/old/job", f"{mover}/{name}/job")
        old_path = f"{local}/{name}/old"
        paths = (old_path, "archive") if name == "source" else ("result", old_path)
        outcomes = []
        while len(outcomes) < 3 and "ok" not in outcomes:
            time.sleep(2)
            os.stat(".")
            assert os.listdir(old_path) == []
            outcomes.append(get_outcome(os.rename, *paths))
        log(f"`old` as the {name}: {outcomes}; getcwd gives {get_directory(local)}")
        if outcomes != ["ok"]:
            violations.append(f"a rename with the empty `old` as its {name} gave {outcomes}")
    os.chdir("/")
    return violations


def get_directory(root):
    try:
        return os.getcwd().removeprefix(root)
    except OSError as error:
        return repr(error)


def check_cluster(cluster):
    violations = []
    for name, mount in ("known", cluster.mounts[0]), ("unknown", start_isolated_mount(cluster)):
        mover = mount if IS_CONTROL else cluster.mounts[1]
        violations += check_renames(f"{mount}/{name}", f"{mover}/{name}")
    return violations


run_scenario(check_cluster)

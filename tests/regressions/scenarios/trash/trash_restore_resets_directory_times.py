# Bug: K642
"""`trash restore` "returns a file or tree with its attributes", which include a directory's mtime.

The control does not remove and restore the run.
"""

import os

from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

STEP_COUNT = 8


def read_modification_times(run_directory):
    """Open each directory first, because its time can otherwise lag."""
    times = {}
    for name in sorted(os.listdir(run_directory)):
        os.listdir(f"{run_directory}/{name}")
        times[name] = os.stat(f"{run_directory}/{name}").st_mtime
    return times


def check_cluster(cluster):
    run_directory = f"{cluster.mounts[0]}/run"
    for step in range(STEP_COUNT):
        os.makedirs(directory := f"{run_directory}/step-{step}")
        write_file(f"{directory}/model.pt", b"%d" % step)
        os.utime(directory, (1_700_000_000 + step * 1200,) * 2)
    expected = read_modification_times(run_directory)
    if not IS_CONTROL:
        check_success(cluster.run_binary("tree", "remove", run_directory))
        print(cluster.check_admin("trash restore", run_directory))
    actual = read_modification_times(f"{cluster.mounts[1]}/run")
    assert actual.keys() == expected.keys(), actual
    if changed_count := sum(actual[name] != expected[name] for name in expected):
        return (
            f"{changed_count} of {STEP_COUNT} restored directories have another mtime; "
            f"their order by mtime is now {sorted(actual, key=actual.get)}"
        )
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")
